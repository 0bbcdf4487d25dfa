# An answer without tokens scored 0.0

**Found by:** a model that tested as a researcher (`researcher/harness_gives_an_answer_without_tokens_a_perfect_score`).

**How it showed:** It always won.

**Cause:** A sum over no tokens.

**Fix:** It is refused, as by the `hf` class.

**Test:** `test_an_answer_without_a_token_is_refused` in `tests/test_harness.py`.
