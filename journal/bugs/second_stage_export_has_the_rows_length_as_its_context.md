# A second stage forgot its context length

**Found by:** a model that tested models (`models/second_stage_export_has_the_rows_length_as_its_context`).

**How it showed:** From an adapter or an export, the next export had 12 positions in place of 4,096.

**Cause:** The length was read from the published folder, which that run didn't name.

**Fix:** A run records the tokenizer and context length that come with its weights: see [lineage](../lineage.md).

**Test:** `test_the_tokenizer_and_the_context_length_come_with_the_weights` in `tests/job/test_lineage.py`.
