# Checkpoints that were restored after `--skip-damaged` were ignored

**Found by:** a model that tested the operator's tools (`operator/restored_checkpoint_that_was_set_aside_is_not_used`). No release
had it.

**How it showed:** `train` began again at step 0.

**Cause:** The skip set aside those that lacked files, and nothing looked at them again.

**Fix:** In a log with lost entries, one that has its files back is a spare, and a generation may revive it.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** In such a log, one with a bad block is tried once more when another is found damaged.
