# The harness's cache ignored a run's own end tokens

**Found by:** a model that tested the clients (`harness_cache_ignores_the_runs_own_end_tokens`).

**How it showed:** Two runs that differed only in `eos_token_id` shared their answers.

**Cause:** The cache's key had only the tokenizer's end tokens.

**Fix:** It has the given ones too.

**Test:** `test_a_cache_gives_no_answer_of_a_run_with_other_end_tokens` in `tests/test_harness.py`.
