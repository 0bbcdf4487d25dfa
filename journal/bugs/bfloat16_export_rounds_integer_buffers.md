# A bfloat16 export rounded integer buffers

**Found by:** a model that tested as a researcher (`researcher/bfloat16_export_rounds_integer_buffers`).

**How it showed:** A buffer of indices over 256 came back changed.

**Cause:** Every tensor was written in the float type.

**Fix:** Integers and booleans keep their type.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** `samebits.json` gets an `edition`, by which earlier exports are still verified.
