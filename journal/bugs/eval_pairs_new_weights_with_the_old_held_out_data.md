# `eval` scored a newer checkpoint on older data

**Found by:** a model tester of verdicts, with the script `eval_pairs_new_weights_with_the_old_held_out_data`.

**How it showed:** Two evals of one step gave two losses.

**Cause:** `Trained.from_run` took the amendments from the log as it was before `read_whole` moved on.

**Fix:** It takes them from the view that named the checkpoint.

**Test:** `test_a_reader_that_moves_on_takes_the_newer_checkpoints_spec` in `tests/audit/test_lasting_verdicts.py`.
