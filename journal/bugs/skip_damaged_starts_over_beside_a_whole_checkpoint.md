# After a skip, a backup started over beside a whole checkpoint

**Found by:** a model, testing the new code, with `store/skip_damaged_starts_over_beside_a_whole_checkpoint`.

**How it showed:** `train` began at step 0 in silence. No release had it.

**Cause:** The skip had left the log no checkpoint, and spares were sought only after a failed load.

**Fix:** They are sought in that state too.

**Test:** `tests/store/test_restores.py`: `test_a_skip_that_leaves_no_checkpoint_resumes_from_a_retired_one`.

**Cost:** None.
