# An export's context length was one row

**Found by:** a model that tested as a researcher (`researcher/run_from_a_runs_weights_exports_a_context_of_one_row`).

**How it showed:** A script's run from `weights=RUN` exported 16 positions in place of 512.

**Cause:** The length was read from the published folder, which that run didn't name.

**Fix:** A run records the tokenizer and context length that come with its weights: see [lineage](../lineage.md).

**Test:** `test_the_tokenizer_and_the_context_length_come_with_the_weights` in `tests/job/test_lineage.py`.
