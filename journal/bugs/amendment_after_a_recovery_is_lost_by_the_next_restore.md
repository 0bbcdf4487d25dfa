# An amendment after a recovery was lost by the next restore

**Found by:** a model, testing the `store` part, with `amendment_after_a_recovery_is_lost_by_the_next_restore`.

**How it showed:** The advised `recover` dropped it in silence.

**Cause:** The newest state was taken to be that of the longest log, but a recovered log is shorter. A plain `recover` also deleted the intent of what it had taken up, and left none.

**Fix:** A state after a recovery outranks those before it, and such a recovery has an intent. Once the property test also restored logs from before a recovery, it found that such an intent then looked like a loser. So an intent now records that it took effect, and replaces the earlier ones.

**Test:** `tests/store/test_restored_amendments.py`: `test_it_outlasts_a_second_restore`.

**Cost:** None.
