# An adapter named a base with other settings

**Found by:** a model that tested models (`models/adapter_names_a_base_with_other_settings`).

**How it showed:** `AutoPeftModel` loaded another model, after a script set `sliding_window` or ignored the output layer.

**Cause:** Only the keys given to `pretrained` were compared, and `ignore` counted as harmless.

**Fix:** The config at the capture is compared with the one that was loaded, and an ignored output layer counts.

**Test:** `test_an_adapter_names_no_base_with_other_settings` in `tests/exporting/test_as_loaded.py`.
