# Generation ran past the end token of a moved tokenizer

**Found by:** a model that tested the clients (`clients/generation_runs_past_the_end_token_once_the_tokenizer_has_moved`).

**How it showed:** The same prompts of tokens gave longer completions, in silence.

**Cause:** A tokenizer that couldn't be read was taken for none.

**Fix:** If the run had one, `generate` asks for it or for `stop`.

**Test:** `test_generation_does_not_pass_the_end_tokens_of_a_lost_tokenizer` in `tests/job/test_lineage.py`.
