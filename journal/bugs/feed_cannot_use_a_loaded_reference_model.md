# A feed couldn't use a loaded model

**Found by:** a model, testing the `researcher` part, with `researcher/feed_cannot_use_a_loaded_reference_model`.

**How it showed:** It was refused as unpicklable.

**Cause:** The function was pickled for a new interpreter.

**Fix:** The function now runs in the script's own process, and is never pickled. See [the decision](../where-a-feed-runs.md).

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** None.
