# A proof left out the earlier kept checkpoints

**Found by:** a model tester of the fixes to the store, as a lead. No release had it.

**How it showed:** After [a checkpoint of 0.3.0 was proven](backup_of_0_3_0_with_an_older_log_does_not_resume.md) past an older log, no step selected those of `keep_every` before it.

**Cause:** Only the last of the recomputed digests was used.

**Fix:** Each checkpoint that has its step's recomputed digest is proven.

**Test:** `tests/store/test_restores.py`: `test_and_those_of_keep_every_before_it`.

**Cost:** None.
