# One damaged entry made `backup` refuse its own copy

**Found by:** a model, testing the `store` part, with `backup_calls_its_copy_another_run_after_one_bad_entry`.

**How it showed:** It called the copy another run's.

**Cause:** It compared the bytes of the copy's last entry.

**Fix:** It compares the last hash that both logs have intact.

**Test:** `tests/store/test_backup_damage.py`: `test_it_knows_its_copy_though_the_last_common_entry_is_damaged`.

**Cost:** None.
