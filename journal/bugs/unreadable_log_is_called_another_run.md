# Restore called a run with an unreadable log another run

**Found by:** a model tester.

**How it showed:** It ended with code 2 if every entry that the run shared with its backup was damaged.

**Cause:** Logs with no slot to compare counted as different.

**Fix:** Such logs are compared by their starts and by the checkpoints' specs and names, as a missing log is.

**Test:** `tests/history/test_restored_history.py`: `test_a_run_is_known_though_no_entry_that_it_shares_can_be_read`.

**Cost:** None.
