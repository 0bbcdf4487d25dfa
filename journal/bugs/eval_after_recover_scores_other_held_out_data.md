# After `recover`, `eval` scored other held-out data

**Found by:** a model, testing the `operator` part, with `eval_after_recover_scores_other_held_out_data`.

**How it showed:** The same step had another loss.

**Cause:** The checkpoint's generation was looked for only in the log.

**Fix:** Its `run.json` is asked first.

**Test:** `tests/store/test_backup_order.py`: `test_a_recovered_checkpoint_is_scored_on_the_held_out_files_that_it_had`.

**Cost:** None.
