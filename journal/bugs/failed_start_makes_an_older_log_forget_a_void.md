# A failed start made an older log forget a void

**Found by:** a model tester of the fixes to the store (`failed_start_makes_an_older_log_forget_a_void`).

**How it showed:** `log/` was restored from before a void, and the job started once before `checkpoints/` was back. The next start trained on from the wrong checkpoint, and barred nobody.

**Cause:** A note was matched only with the log's last generation, which was now the failed start's.

**Fix:** Any generation back to the one that computed the log's last step matches. The repeated void `outdates` only the generations that the first did.

**Test:** `tests/store/test_lost_voids.py`: `test_failed_starts_make_it_forget_no_void`.

**Cost:** None.
