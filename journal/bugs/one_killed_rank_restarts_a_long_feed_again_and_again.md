# One killed rank restarted a long feed again and again

**Found by:** a model, reviewing the fixes to feeds and data, with `one_killed_rank_restarts_a_long_feed_again_and_again`.

**How it showed:** Calls that took most of the watchdog's time needed six generations after one kill.

**Cause:** The new rank's call waited for the lost rank's, and the watchdog counted both.

**Fix:** That wait counts as a move, for up to the watchdog's time.

**Test:** `tests/api/test_feeds_process.py`: `test_the_watchdog_doesnt_count_a_lost_ranks_call_against_the_next`.

**Cost:** A recovery still waits for the unwanted call.
