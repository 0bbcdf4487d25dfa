# An export shipped a chat template that had changed

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/export_ships_a_chat_template_that_has_changed`).

**How it showed:** `generate --chat` used it too.

**Cause:** The tokenizer's hash covered no template file.

**Fix:** A run on token files also records the hash of its templates, if it has any. One may still be added to a
tokenizer that had none.

**Test:** `tests/exporting/test_received.py`.

**Cost:** None.
