# An export's longer context changes a YaRN factor that follows from it

**Found by:** the tester of the models' fixes. It is a regression.

**How it showed:** An unedited import with YaRN and no `factor`, trained on longer rows than its `max_position_embeddings`, is refused its export, as 7 to 19% off. With the advised `as_class` it is written, and its logits are 4% off. 0.5.0 exports it rightly.

**Cause:** `_for_readers` in `exporting/imported.py` raises that key to the rows' length, and transformers derives the missing factor from it.

**Fix:** `with_positions` raises the key only for rotary positions that aren't scaled dynamically, and first writes out a factor that followed from it.

**Test:** `test_a_longer_context_keeps_a_yarn_factor_that_followed_from_the_shorter` in `tests/exporting/test_as_loaded.py`.
