# An export's longer context changes a YaRN factor that follows from it

**Found by:** the tester of the models' fixes. It is a regression.

**How it showed:** An unedited import with YaRN and no `factor`, trained on longer rows than its `max_position_embeddings`, is refused its export, as 7 to 19% off. With the advised `as_class` it is written, and its logits are 4% off. 0.5.0 exports it rightly.

**Cause:** `_for_readers` in `exporting/imported.py` raises that key to the rows' length, and transformers derives the missing factor from it.

**Fix:** None yet. Leave the key alone where the rotary embedding reads it.

**Test:** `test_an_export_keeps_a_yarn_factor_that_follows_from_the_context_length`.
