# Restore with its arguments swapped overwrote the backup

**Found by:** a model tester.

**How it showed:** `restore RUN BACKUP` ended with 0, and brought the backup up to the ruined run.

**Cause:** Any target whose log began the source's was accepted. Nothing told a backup from a run.

**Fix:** `backup` marks its copy, and `restore` refuses a marked target. The mark lapses when the log grows, and training deletes it. An earlier release's backup is known by having no `cluster/` when the source has one.

**Test:** `tests/history/test_restored_history.py`: `test_swapped_arguments_change_nothing`, `test_a_backup_that_is_trained_is_a_run`.

**Cost:** One more read for each generation. A copy that another tool made with `cluster/` still looks like a run.
