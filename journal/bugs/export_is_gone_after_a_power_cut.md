# An export was gone after a power cut

**Found by:** a model that tested faults (`faults/export_is_gone_after_a_power_cut`).

**How it showed:** The command had ended with 0.

**Cause:** Its files were synced, but not the folder that names them.

**Fix:** Every output syncs its folders, and those that it made, before it removes the earlier files.

**Test:** `test_an_outputs_folders_are_synced_once_it_has_its_names` in `tests/test_userfiles.py`.
