# Held-out files that were found by another set's move are forgotten

**Found by** a model tester of the fixes to data, with no script.

**How it showed.** `eval` and the next start with no config are refused until the files are named.

**Cause.** A generation records only the set that its hosts named, not [those that they found](moved_held_out_files_end_an_amended_job.md).

**Fix.** Whoever reads a generation's record applies the same move, and takes the files there if they have the recorded fingerprint and the recorded place doesn't. That also mends `amend` of the training data. Every place that the start or an amendment recorded is tried, since the files may move twice (`second_move_loses_amended_held_out_files`).

**Test.** `tests/audit/test_moved_inputs.py`: `test_held_out_files_that_were_found_by_a_move_are_remembered`, and the next.

**Cost.** After such a move, those files are hashed once more. A start that names its files skips the search, which at first ended it if a bucket was down (`bucket_that_is_down_bars_local_held_out_files`).
