# A run's first machine misreads a hashed row, and its wrong run passes (open)

**Found by:** a model that checked why the scripts on verdicts lose their scene, with `first_machine_misreads_a_hashed_row_and_its_wrong_run_passes`.

**How it showed:** The bad machine trained, and sound ones were refused `train` and `replay`, with advice on thread counts. Nothing was logged, so `verify` and `export` gave 0 on wrong weights.
In 0.5.0 the redo ended with code 4, the run became unproven, and a replay named the step. So the fix for K24 caused this.

**Cause:** `checked_row_samples` takes the first machine's hashes for the truth. We had believed that those scripts lost their scene because the hashes catch the bad machine. For ten of them it is this bug.

**Fix:** None tried. Other hashes mean either changed data or a bad first machine. A replay could go on and name the step that differs, and both causes. A refused start could leave the steps unproven until another machine has the same hashes.

**Test:** `test_a_replay_names_the_step_that_a_runs_first_machine_misread` in `tests/data/test_ranks_rows.py`, an expected failure.
