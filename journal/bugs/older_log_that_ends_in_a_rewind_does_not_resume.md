# An older log that ended in a rewind didn't resume

**Found by:** a model that tested the operator's tools (`operator/older_log_that_ends_in_a_rewind_does_not_resume`).

**How it showed:** `train` gave 3 beside whole checkpoints that were saved after the rewind.

**Cause:** No later checkpoint counted after a rewind, since that may have been meant to give them up.

**Fix:** A rewind marks every later folder that is there as `voided`, so the unmarked ones of later generations count.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
