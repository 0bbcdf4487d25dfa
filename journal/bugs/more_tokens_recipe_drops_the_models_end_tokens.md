# Added tokens cost a model its end tokens

**Found by:** a model that tested the clients (`more_tokens_recipe_drops_the_models_end_tokens`).

**How it showed:** The run and its export generated past the model's second end token, and lost its repetition penalty. 0.5.0 has it too.

**Cause:** `generation_config.json` was read only beside the tokenizer, and transformers saves a tokenizer without it.

**Fix:** A run with another tokenizer records its base model's file, which counts if that tokenizer has none.

**Review:** The fix's tester found that it matched end tokens by id, so another tokenizer's `<sep>` ended a text (`base_end_token_id_stops_another_tokenizer`). They are now recorded as text, and forks and later stages inherit the record. Every run has it, since `--tokenizer` may name such a folder later.

**Test:** `test_a_tokenizer_that_was_saved_alone_generates_as_its_model` in `tests/job/test_lineage.py`.
