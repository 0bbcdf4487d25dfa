# A feed hung in a parallel tokenizer

**Found by:** a model, testing the `connectors` part, with `connectors/feed_hangs_in_a_parallel_tokenizer`.

**How it showed:** With `TOKENIZERS_PARALLELISM=true`, the function waited for ever. It worked on 0.5.0.

**Cause:** My fork of the script lacks the tokenizer's threads.

**Fix:** The feed server turns that variable off if the script has imported the library.

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** The function tokenizes on one thread.
