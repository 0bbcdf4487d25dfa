# An import's export kept a short context length

**Found by:** a model that tested models (`models/imported_export_keeps_a_shorter_context_length`).

**How it showed:** It was shorter than the training rows.

**Cause:** The config was copied.

**Fix:** It is raised to the rows' length, as for built-in models.

**Test:** `test_the_config_suits_every_reader` in `tests/exporting/test_as_loaded.py`.
