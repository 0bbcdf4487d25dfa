# A feed lost what the script had set in a module

**Found by:** a model, testing the `researcher` part, with `researcher/feed_loses_what_the_script_set_in_a_module`.

**How it showed:** Every reward was 0 under `train`.

**Cause:** A new interpreter imported the module afresh.

**Fix:** The function now runs in the script's own process, and is never pickled. See [the decision](../where-a-feed-runs.md).

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** None.
