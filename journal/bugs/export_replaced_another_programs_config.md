# An export replaced another program's config.json

**Found by:** a model, by reading.

**How it showed:** `export RUN project --overwrite` took a project's own `config.json` for the earlier model's.

**Cause:** A model's files are known by their names alone.

**Fix:** Without weights or provenance beside it, the file must name a model.

**Test:** `test_overwrite_spares_another_programs_config` in `tests/interop/export/test_overwriting.py`.

**Cost:** Other files with the names that transformers reads, such as `vocab.txt`, are still removed, since they would pass for the new model's.
