# The harness needed the base model's folder

**Found by:** a model that tested as a researcher (`researcher/harness_needs_the_base_models_folder`).

**How it showed:** `score` and `export` didn't.

**Cause:** It read the context length there.

**Fix:** A run records the tokenizer and context length that come with its weights: see [lineage](../lineage.md).

**Test:** `test_the_context_length_needs_no_base_model` in `tests/job/test_lineage.py`.
