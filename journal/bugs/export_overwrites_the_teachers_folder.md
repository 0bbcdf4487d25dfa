# An export could replace a teacher's folder

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/export_overwrites_the_teachers_folder`).

**How it showed:** `--overwrite` took the folder of a run's second published model.

**Cause:** The guard looked only at the first.

**Fix:** It looks at all of them.

**Test:** `tests/models/test_matching.py`.

**Cost:** None.
