# An exported adapter forgot changed settings

**Found by:** a model that tested as a researcher (`researcher/adapter_export_forgets_model_settings`).

**How it showed:** An adapter that was trained with another `rope_theta` named the unchanged base.

**Cause:** Only the base's name and commit were looked at.

**Fix:** The run's settings are compared with the base's. If they differ, the adapter names no base, and a note lists
them.

**Test:** `tests/exporting/test_adapter_base.py`.

**Cost:** None.
