# A feed can't read prompts from a bucket

**Found by:** a model, testing the `connectors` part, with `connectors/feed_cannot_read_prompts_from_a_bucket`.

**How it showed:** Under `train`, the function gets a RuntimeError if the script has used a bucket. It worked on 0.5.0.

**Cause:** obstore can't be used in a fork of a process that has used it.

**Fix:** The function runs in the script's own process. See [the decision](../where-a-feed-runs.md).

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_read_a_bucket_that_the_script_has_used`.

**Cost:** In the decision.
