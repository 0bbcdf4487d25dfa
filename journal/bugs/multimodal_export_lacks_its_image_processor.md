# A multimodal export lacked its processor

**Found by:** a model that tested models (`models/multimodal_export_lacks_its_image_processor`).

**How it showed:** `AutoProcessor` failed on it.

**Cause:** Only the tokenizer's files were copied.

**Fix:** The processor's are copied too, or a note says that there are none.

**Test:** `test_a_multimodal_model_keeps_its_processor` in `tests/exporting/test_as_loaded.py`.
