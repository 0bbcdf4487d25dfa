# A bfloat16 export rounded the router's bias

**Found by:** a model that tested the arithmetic (`arithmetic/bfloat16_export_rounds_the_routers_bias`).

**How it showed:** What `bias_rate` had learnt was lost, and the comparison agreed.

**Cause:** Every float was rounded, on both sides of the comparison.

**Fix:** Routers' biases, and all that transformers keeps in float32, are never rounded.

**Test:** `test_a_routers_bias_is_never_rounded` in `tests/exporting/test_as_loaded.py`.
