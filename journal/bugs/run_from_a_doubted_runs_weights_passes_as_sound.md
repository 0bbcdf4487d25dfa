# A run from `weights=RUN` ignored that run's verdict

**Found by:** a model tester of researchers' work, with the script `run_from_a_doubted_runs_weights_passes_as_sound`.

**How it showed:** Its export passed, while a fork of the same checkpoint was refused.

**Cause:** Only a fork's parent was followed.

**Fix:** The run records the checkpoint's digest, and is judged as a fork is. For a run of 0.5.0, the digest is the one that the other log had when it began, by the entries' times.

**Test:** `test_no_lost_entry_of_its_parent_proves_a_child` in `tests/audit/test_lasting_verdicts.py`.

**Cost:** Readers warn if that run is gone.
