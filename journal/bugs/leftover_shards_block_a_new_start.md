# Shards that outlasted a deleted run blocked the next start

**Found by:** a model, testing the `history` part, as a lead. It has no script.

**How it showed:** After a run's folder was emptied under its job, the advised rerun ended with code 3: "has checkpoints
but no log".

**Cause:** Any file in a checkpoint's folder counted, even a failed save's.

**Fix:** Only a manifest that was committed counts.

**Test:** `tests/store/test_sweep.py`: `test_saves_that_outlast_a_deleted_run_block_no_new_start`.

**Cost:** None.
