# An export could replace a script's starting weights

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/export_overwrites_a_scripts_starting_weights`).

**How it showed:** `--overwrite` took the folder in `Job(weights=PATH)`.

**Cause:** A script's run didn't record that path.

**Fix:** It does, as a config's run does.

**Test:** `tests/models/test_matching.py`.

**Cost:** Earlier scripts' runs have no such record.
