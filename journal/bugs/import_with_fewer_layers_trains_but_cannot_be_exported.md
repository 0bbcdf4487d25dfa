# An import with fewer layers had no export

**Found by:** a model that tested models (`models/import_with_fewer_layers_trains_but_cannot_be_exported`).

**How it showed:** transformers refused its config, after the whole run.

**Cause:** `layer_types` kept its published length.

**Fix:** Such lists are derived again or cut, when the config is built and again at an export.

**Test:** `test_fewer_layers_than_the_published_model_has` in `tests/exporting/test_as_loaded.py`.
