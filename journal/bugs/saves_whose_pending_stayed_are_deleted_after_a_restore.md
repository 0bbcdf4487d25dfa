# A save whose mark couldn't be deleted still looked failed

**Found by:** a model, testing the new code, with `store/saves_whose_pending_stayed_are_deleted_after_a_restore`.

**How it showed:** Saves made while deletes failed were deleted after an older log was restored. Each such save also
held up the log. No release had it.

**Cause:** Removing the mark was allowed to fail, after retries.

**Fix:** It is tried once. From then on the writer empties the mark instead, and must succeed before it reports the
save. Each generation's sweep removes the marks of all checkpoints that its log names.

**Test:** `tests/store/test_sweep.py`: `test_a_save_that_could_not_delete_its_mark_is_still_known_as_committed`.

**Cost:** One delete for each kept checkpoint in each generation.
