# A feed's reward model got one thread

**Found by:** a model, testing the `researcher` part, with `researcher/feeds_reward_model_gets_one_thread`.

**How it showed:** It was slow, and the digests differed from the reference's.

**Cause:** The feeder inherited the ranks' limit of one thread.

**Fix:** The function now runs in the script's own process, and is never pickled. See [the decision](../where-a-feed-runs.md).

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** None.
