# An export's config hid a changed activation, rotary table or hook

**Found by:** the model tester of models (`models/export_config_hides_a_changed_activation_or_rotary`).

**How it showed:** transformers loaded the export with no complaint, and computed other logits.

**Cause:** The module was compared with its config only by its parameters' names and shapes.

**Fix:** It is also unlike its config if a layer without parameters has another class, its rotary frequencies differ, or an
operation of the user's comes before its last layer. So a hook that only logs, and a loss of the user's, change nothing. A
hook after the last layer can't be told from a loss.

**Test:** The last of `tests/exporting/test_wrapped.py`.

**Cost:** Such an export has no `config.json`, even if the user's patch computes the same. Stored runs recorded none of this.
