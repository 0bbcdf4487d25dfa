# A new run took up a deleted run's amendment

**Found by:** a model, testing the `store` part, with `new_run_takes_up_another_runs_amendment`.

**How it showed:** On a linked disk that still had the old intent, `recover` adopted that run's spec.

**Cause:** The fix of K7 brought this. Nothing compared the intent's run with the log's.

**Fix:** Only intents with the log's own start count.

**Test:** `tests/store/test_restored_amendments.py`: `test_a_new_run_ignores_the_amendment_of_a_deleted_one`.

**Cost:** None.
