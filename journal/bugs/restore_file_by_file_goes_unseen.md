# A restore that went file by file went unseen

**Found by:** a model, testing the `history` part, with `history/restore_file_by_file_goes_unseen`.

**How it showed:** The hosts reported steps and saves into a log with a hole.

**Cause:** A writer looked only at the log's last entry, which it had appended after the restore made its list.

**Fix:** A writer lists the log before each generation and save, and every 16 entries. At a hole its hosts end with 75.
It waits until no more entries vanish, and if more have gone than follow them, it moves its own last entries to
`log-set-aside/`, so that no hole is left. Stopping alone couldn't do that: the first entry after the restore's listing
is written before anything can be seen.

**Test:** `tests/store/test_sweep.py`: `test_a_restore_that_lists_and_then_deletes_leaves_no_hole`, and
`test_one_lost_entry_stops_a_writer_but_costs_no_later_entry`.

**Cost:** Up to four listings for each check, and one for each old folder with no pack. A run that lacks an old entry no
longer trains until it is restored or skipped.

**Since 0.5.0:** A writer no longer sets its entries aside. The hosts still end with 75, but the log keeps its hole, so the
script fails. In a trial, `recover` skipped the 102 missing entries, and the run resumed from the backup's last checkpoint.
