# A bfloat16 DeepSeek-V3 was refused as edited

**Found by:** a model that tested the arithmetic (`arithmetic/bfloat16_export_with_a_routers_bias_is_refused_as_edited`).

**How it showed:** The model was unedited.

**Cause:** The export rounded its bias, so other experts were chosen.

**Fix:** Routers' biases, and all that transformers keeps in float32, are never rounded.

**Test:** `test_a_routers_bias_is_never_rounded` in `tests/exporting/test_as_loaded.py`.
