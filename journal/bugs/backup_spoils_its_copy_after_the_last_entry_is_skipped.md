# A backup failed `verify` after the run had skipped its last entry

**Found by:** a model, testing the `store` part, with `backup_spoils_its_copy_after_the_last_entry_is_skipped`.

**How it showed:** `backup` gave code 3, and advised a `recover` that changed nothing.

**Cause:** The copy still had the skipped entry, and the entry that skips it doesn't follow it. A reader learned of the skip only from a later state. Before `backup` accepted such a copy, this didn't show.

**Fix:** A survey takes the lost entries from that last entry too.

**Test:** `tests/store/test_backup_damage.py`: `test_it_knows_its_copy_though_the_last_common_entry_is_damaged`.

**Cost:** None.
