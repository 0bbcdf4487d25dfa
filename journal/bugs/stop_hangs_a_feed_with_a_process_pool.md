# A stop hung a feed with a pool of processes

**Found by:** a model, reviewing the fixes to feeds and data, with `stop_hangs_a_feed_with_a_process_pool`.

**How it showed:** SIGTERM to the whole job saved it, but the script never ended.

**Cause:** A worker died with its queue's lock, for which the interrupted call's `Pool.__exit__` then waited.

**Fix:** After a stop, a call is interrupted every two seconds until it ends.

**Test:** `tests/api/test_feeds_process.py`: `test_a_stop_ends_a_call_whose_clean_up_hangs`.

**Cost:** A slow clean-up in the function is cut short.
