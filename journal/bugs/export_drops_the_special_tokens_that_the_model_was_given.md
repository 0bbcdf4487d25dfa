# An export dropped the special tokens that a user gave

**Found by:** a model that tested the clients (`clients/export_drops_the_special_tokens_that_the_model_was_given`).

**How it showed:** `eos_token_id = [1, 7]` and `pad_token = 7` were lost.

**Cause:** The tokenizer's files overruled the model's keys.

**Fix:** The user's keys win, and their end tokens end `generate` too.

**Test:** `test_end_tokens_that_were_given_end_generation` in `tests/exporting/test_as_loaded.py`.
