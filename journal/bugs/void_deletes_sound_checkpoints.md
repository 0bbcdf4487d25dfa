# A void deleted checkpoints that may have been sound

**Found by:** model testers, as a known limit.

**How it showed:** A bar voids all steps since the machine was last cleared, and machines that err alike can win a vote. Most checkpoints of those steps were deleted. A failed save with the step and generation of one that stayed was never deleted.

**Cause:** A void set aside only what was kept for good, and named it without its kind.

**Fix:** Every full checkpoint is set aside. A folder stays only if the log had committed that very kind of save.

**Test:** `tests/store/checkpoints/test_retention.py`: `test_a_void_deletes_no_full_checkpoint`, and the test before it.

**Cost:** Each void leaves about `checkpoint.keep` more full checkpoints, until the user deletes their folders.
