# An export's config hid a changed activation, rotary table or hook

**Found by:** the model tester of models (`models/export_config_hides_a_changed_activation_or_rotary`).

**How it showed:** transformers loaded the export with no complaint, and computed other logits.

**Cause:** The module was compared with its config only by its parameters' names and shapes.

**Fix:** It is also unlike its config if a layer has another class or another float, such as a scale, its rotary frequencies
differ, or an operation of the user's comes before its last layer or inside any. So a hook that only logs, and a loss of the
user's, change nothing. The first fix missed norms, scales and a hook on the output layer
(`export_config_hides_changed_logits_norms_and_scales`). Integers aren't compared, since scripts often set
`pad_token_id` on a built model's config.

Comparing classes then cost an untouched HuBERT its config, since `weight_norm` makes a class for each layer
(`plain_wav2vec2_is_exported_without_its_config`). The classes from before that are compared.

**Test:** The last two of `tests/exporting/test_wrapped.py`.

**Cost:** An activation of PyTorch's with the same values keeps the config.
Otherwise such an export has no `config.json`, even if the user's patch computes the same. Stored runs recorded none of this.
