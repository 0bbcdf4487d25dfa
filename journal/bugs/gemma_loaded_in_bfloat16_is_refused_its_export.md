# A Gemma in bfloat16 was refused its export

**Found by:** a model that tested models (`models/gemma_loaded_in_bfloat16_is_refused_its_export`).

**How it showed:** The message blamed a subclass or a hook.

**Cause:** In 16 bits the stock class rounds its embedding's scale, and it was compared in float32.

**Fix:** If the first comparison of such a model fails, a second one rounds the constants that the class itself would.

**Test:** `test_a_gemma_that_was_loaded_in_16_bits_is_no_edit` in `tests/exporting/test_as_loaded.py`.

**Cost:** A second process, for those models.
