# A run from an export lost its tokenizer with that folder

**Found by:** a model that tested the clients (`run_from_an_export_loses_its_tokenizer_with_that_folder`).

**How it showed:** `generate` was refused, though the base model had the same tokenizer.

**Cause:** A run records its tokenizer's folder, and took the nearest.

**Fix:** It takes the base model's if that does the same. Another tokenizer's folder must be kept, like any that `data.tokenizer` names.

**Test:** `test_a_run_needs_no_export_for_a_tokenizer_that_its_base_has` in `tests/job/test_lineage.py`.
