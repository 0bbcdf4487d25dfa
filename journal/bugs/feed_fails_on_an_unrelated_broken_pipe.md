# A feed failed on an unrelated broken pipe

**Found by:** a model, testing the `connectors` part, with `connectors/feed_fails_on_an_unrelated_broken_pipe`.

**How it showed:** `train` raised. It worked on 0.5.0.

**Cause:** I flush all of the script's files, and let every error out.

**Fix:** A pipe whose reader has gone is passed over. Other errors still count, since lines would be lost.

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** None.
