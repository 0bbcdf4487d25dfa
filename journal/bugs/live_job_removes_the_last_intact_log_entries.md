# A loss of old entries was taken for a restore

**Found by:** a model, testing the new code, with `store/live_job_removes_the_last_intact_log_entries`.

**How it showed:** 170 old entries were deleted under a job, and its leader moved the intact rest aside. No release had
it.

**Cause:** Any hole that was longer than the entries after it counted as a restore.

**Fix:** The hole must also be in one piece, and the checkpoints must show a restore: a kept one has gone, or that of
the log before the hole is there. Without entry 0, the spec must be gone too.

**Test:** `tests/store/test_sweep.py`: `test_a_loss_of_most_old_entries_is_not_taken_for_a_restore`.

**Cost:** None.
