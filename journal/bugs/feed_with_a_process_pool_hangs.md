# A feed with a process pool hung

**Found by:** a model, testing the `researcher` part, with `researcher/feed_with_a_process_pool_hangs`.

**How it showed:** Leaving `with Pool()` waited for ever.

**Cause:** The workers had SIGTERM blocked, or had samebits' handler.

**Fix:** A feeder has the default signals, and samebits' handlers step aside in any fork.

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`. I didn't run its case of a pool on the old code,
where it hangs.

**Cost:** None.
