# An export named code that it lacked

**Found by:** a model that tested models (`models/export_names_model_code_that_it_lacks`).

**How it showed:** `trust_remote_code=True` failed on it.

**Cause:** `auto_map` was copied from the published config.

**Fix:** Keys that name code are left out.

**Test:** `test_the_config_suits_every_reader` in `tests/exporting/test_as_loaded.py`.
