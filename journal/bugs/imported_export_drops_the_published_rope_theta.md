# An import's export had no `rope_theta`

**Found by:** a model that tested models (`models/imported_export_drops_the_published_rope_theta`).

**How it showed:** Readers of that key took 10,000 for 500,000.

**Cause:** transformers 5 rewrites it as `rope_parameters`.

**Fix:** The export has both forms. A first version wrote `rope_scaling` for every family, and a sweep of transformers' configs showed that it replaces the settings of Gemma 4 and others. Families with settings for each type of layer now get the earlier keys only if transformers 4 had them.

**Test:** `test_the_config_suits_every_reader` in `tests/exporting/test_as_loaded.py`.
