# A feed differed from the script in its fork

**Found by:** a model, testing the clients, with `feed_differs_from_the_script_in_its_fork`.

**How it showed:** Under `train`, Python's seeded `random` gave other numbers than under `train_reference`. A pool of processes that the script had made hung or was refused.

**Cause:** The function ran in a fork, where `random` seeds itself anew and pools have no threads.

**Fix:** The function runs in the script's own process. See [the decision](../where-a-feed-runs.md).

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** In the decision.
