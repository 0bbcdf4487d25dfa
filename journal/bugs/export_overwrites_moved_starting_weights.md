# `export --overwrite` replaced starting weights that had moved

**Found by:** a model tester of the operator's tools (`export_overwrites_moved_starting_weights`).

**How it showed:** After the project's folder had moved, an export went over the run's base, and its first steps could not be replayed.

**Cause:** The folder was compared only with the path that the run had recorded.

**Fix:** A folder is refused if it has weights with the run's fingerprint and that path doesn't, or has weights and the name of a path that is gone or empty. An earlier
export of this run's trained weights may still be replaced.

**Test:** The last of `tests/exporting/test_overwriting.py`.

**Cost:** An export over another model first reads the weights that it would replace.
