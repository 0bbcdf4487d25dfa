# A feed couldn't use its module's pool of threads

**Found by:** a model, testing the `connectors` part, with `connectors/feed_cannot_use_its_modules_thread_pool`.

**How it showed:** `train` ended with an error. It worked on 0.5.0.

**Cause:** My fork of the script shut down every pool that had been started.

**Fix:** A `ThreadPoolExecutor` forgets its threads in the fork, and starts new ones. A started pool of processes was
refused until [the fork was given up](../where-a-feed-runs.md).

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** None.
