# A stop signal to only a feed's calling rank stalled the job

**Found by:** the core's tester, a model, by reading.

**How it showed:** If the last step had a full save, the job stood still until the watchdog.

**Cause:** That rank drops its rows after a signal, and all ranks stop. The leader heard of that only through their last save, and there was none to make.

**Fix:** If no order to stop comes within a time-out, the rank reports the signal, and a new generation starts.

**Test:** `test_a_stop_signal_to_only_the_calling_rank_waits_for_no_watchdog` in `tests/cluster/test_feeds.py`.

The core's reviewer found that such a stop with a last save was logged as an `--until`. It now names the signal (`tests/cluster/protocol/test_feed_callers.py`).

**Cost:** none.
