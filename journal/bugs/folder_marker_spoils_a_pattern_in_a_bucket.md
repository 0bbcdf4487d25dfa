# A folder's marker spoiled a pattern

**Found by:** a model, testing the `connectors` part, with `connectors/folder_marker_spoils_a_pattern_in_a_bucket`.

**How it showed:** `s3://bucket/tokens/*` was refused if a console had made the folder.

**Cause:** obstore lists the object `tokens/` without its slash, so it fitted `*`.

**Fix:** A listing leaves out its own folder's marker.

**Test:** `tests/cloud/test_settings.py`: `test_a_folders_marker_is_no_file`.

**Cost:** None.
