# Exported experts stayed fused

**Found by:** a model that tested models (`models/exported_experts_stay_fused_after_save_pretrained`).

**How it showed:** The guide's `save_pretrained` gave the fused tensors again.

**Cause:** transformers undoes only the conversions that it made while loading.

**Fix:** The capture saves a small numbered stand-in through transformers, records which piece gets which name, and the export is cut so.

**Test:** `test_experts_have_their_published_tensors` in `tests/exporting/test_as_loaded.py`.

**Cost:** Runs from 0.5.0 have no such record, and still export fused tensors.
