# An interrupted feed was called again, with stale answers

**Found by:** a model, reviewing the fixes to feeds and data, with `interrupted_feed_is_called_again_with_stale_answers`.

**How it showed:** A checker was paused past the watchdog. Every later reward was that of the sample before, and the job ended with 0.

**Cause:** The call was interrupted between its write and its read. I had seen that risk [in the move](../where-a-feed-runs.md), and wrongly accepted it for hangs.

**Fix:** A process in which a call was interrupted never calls the function again.

**Test:** `tests/cluster/test_feeds.py`: `test_a_function_that_hangs_is_called_again_in_a_new_process`. It replaces one that asked the same script to go on, and also compares the history with the reference's.

**Cost:** A hang needs a restart of the script.
