# A `prune` that was cut off couldn't be run again

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** Killed after its entry, it refused a rerun with "has no checkpoint of step", and the files stayed until the
next generation.

**Cause:** It looked only at the checkpoints that the log keeps.

**Fix:** If none of the steps is kept, it deletes those of their folders that this log committed and retired.

**Test:** `tests/audit/test_prune.py`.

**Cost:** None.
