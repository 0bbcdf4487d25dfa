# A bad sector under a skipped entry failed every backup

**Found by:** a model, testing the `store` part, with `bad_sector_in_a_skipped_entry_blocks_every_backup`.

**How it showed:** Code 3, and a copy with no log.

**Cause:** `backup` read every slot.

**Fix:** It leaves out those that the log has given up.

**Test:** `tests/store/test_backup_damage.py`: `test_it_never_reads_an_entry_that_the_run_skipped`.

**Cost:** None.
