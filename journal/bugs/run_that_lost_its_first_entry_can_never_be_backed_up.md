# A run without entry 0 couldn't be backed up

**Found by:** a model, testing the `store` part, with `run_that_lost_its_first_entry_can_never_be_backed_up`.

**How it showed:** Code 75 after 30 s, every time.

**Cause:** Only entry 0 could make the folder `log/`. `has_log` knew a run by that entry too.

**Fix:** Incoming entries can make it, and any entry shows a run.

**Test:** `tests/store/test_backup_damage.py`: `test_it_never_reads_an_entry_that_the_run_skipped`.

**Cost:** None.
