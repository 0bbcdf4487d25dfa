# An export's config hid a changed activation, rotary table or hook

**Found by:** the model tester of models (`models/export_config_hides_a_changed_activation_or_rotary`).

**How it showed:** transformers loaded the export with no complaint, and computed other logits.

**Cause:** The module was compared with its config only by its parameters' names and shapes.

**Fix:** It is also unlike its config if a layer has another class or another float, such as a scale, its rotary frequencies
differ, or an operation of the user's comes before its last layer or inside any. So a hook that only logs, and a loss of the
user's, change nothing. The first fix missed norms, scales and a hook on the output layer
(`export_config_hides_changed_logits_norms_and_scales`).

Comparing classes then cost an untouched HuBERT its config, since `weight_norm` makes a class for each layer
(`plain_wav2vec2_is_exported_without_its_config`). The classes from before that are compared.

A model tester of PyTorch's idioms found that looped layers, a flag, a function as an activation and a norm set to `None` still passed
(`export_config_hides_looped_layers_or_a_changed_flag`). Most such differences are harmless, as a `pad_token_id` is. So if any part,
plain attribute or unsaved buffer differs, the config's model gets the module's weights, and their logits are compared on one made-up row.
At first that took a rotary table's rounding for an edit (`cast_to_16_bits_and_back_loses_the_config`).
A hook that was typed on standard input was taken for code that PyTorch had generated, and now counts as the user's.

**Test:** `tests/exporting/test_wrapped.py`.

**Cost:** An activation of PyTorch's with the same values keeps the config.
Otherwise such an export has no `config.json`, even if the user's patch computes the same. Stored runs recorded none of this.
Each `Job` of a module with such a difference takes two more forward passes of one row.
