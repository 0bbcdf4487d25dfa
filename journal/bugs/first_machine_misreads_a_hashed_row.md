# A run's first machine misread a hashed row, and its wrong run passed

**Found by:** a model that checked why the scripts on verdicts lose their scene, with `first_machine_misreads_a_hashed_row_and_its_wrong_run_passes`.

**How it showed:** The bad machine trained, and sound ones were refused `train` and `replay`, with advice on thread counts. Nothing was logged, so `verify` and `export` gave 0 on wrong weights.
In 0.5.0 the redo ended with code 4, the run became unproven, and a replay named the step. So the fix for K24 caused this.

**Cause:** `checked_row_samples` took the first machine's hashes of 4,096 rows for the truth. We had believed that those scripts lost their scene because the hashes catch the bad machine. For ten of them it was this bug.

**Fix:** [Those hashes are gone](stated_fingerprint_hides_changed_rows.md), so a redo shows a misread row again. The 16 rows of 0.5.0 had the same flaw. A run now records a short hash of each.
If only some differ, a replay computes its steps, and reports the first that differs with both causes. Its receipt is the evidence. If none differs, it is refused. The refusal of a start names both causes, and the replay.

**Limit:** A start that is refused for one of the 16 rows logs nothing, so `verify` passes as it does for any fault that no redo has met. If all 16 differ, a replay is still refused, since that is what other data looks like.
I weighed letting the refusal leave the run unproven. But a host with another processor or count of threads gets that refusal too. It would make a sound run unproven, perhaps for good, and stop a live job.

**Test:** `test_a_replay_names_the_step_that_a_runs_first_machine_misread` and the next, in `tests/data/test_ranks_rows.py`, and `tests/frozen/test_row_samples.py`.

**Cost:** 80 bytes in a script's sources.
