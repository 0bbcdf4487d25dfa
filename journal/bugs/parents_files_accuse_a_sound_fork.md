# A parent's files accused a sound fork

**Found by:** a model tester of the audits (`parents_files_accuse_a_sound_fork`). Release 0.3.0 has it too.

**How it showed:** `replay` and `rows` of a fork gave code 4, not 2, for its parent's moved files, or for the config of an amended parent.

**Cause:** Only the runs whose steps were replayed counted as having other steps, and [of a parent only the first spec](parents_config_accuses_a_fork.md).

**Fix:** What was brought differs only if it fits no stage of the run or of its ancestors.

**Test:** `tests/audit/test_brought.py`: `test_nothing_of_a_forks_line_accuses_it`.

**Cost:** Before it reports such a difference, a fork's audit reads its ancestors' logs and hashes the named files again. An ancestor that has moved, or is in another store, counts only with `--parent`.
