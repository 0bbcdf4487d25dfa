# An export took an image's patches for the text's context

**Found by:** a model that tested the clients (`export_takes_image_patches_for_the_texts_context`).

**How it showed:** BLIP was refused its export, and with `--as-class` it didn't load. No release had this.

**Cause:** The context was raised to the longest attention, though the text's positions are a learned table.

**Fix:** Only rotary positions are raised.

**Test:** `test_an_images_patches_are_no_learned_positions_of_the_text` in `tests/exporting/test_as_loaded.py`.
