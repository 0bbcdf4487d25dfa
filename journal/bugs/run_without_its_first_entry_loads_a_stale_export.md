# A run without entry 0 was taken for an export

**Found by:** a model, testing the `operator` part, with `run_without_its_first_entry_loads_a_stale_export`.

**How it showed:** `weights=RUN` took an older export in the run's folder.

**Cause:** A run was known by its first entry.

**Fix:** Any entry shows a run.

**Test:** `tests/store/test_backup_damage.py`: `test_it_never_reads_an_entry_that_the_run_skipped`.

**Cost:** None.
