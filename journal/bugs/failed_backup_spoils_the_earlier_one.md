# A backup that met damage spoiled the earlier backup

**Found by:** a model tester.

**How it showed:** One bit of the run's last checkpoint changed, and the nightly `backup` ended with code 3. After that, `verify` called the backup damaged, and `restore` refused it. A damaged log entry left a hole in the backup's log.

**Cause:** `backup` added the new log entries even if it lacked the last checkpoint that they named, or one of the entries.

**Fix:** In both cases a copy that has a checkpoint gets no new entry. A damaged older checkpoint doesn't hold a backup back, since the copy can be restored without it.

**Test:** `tests/history/test_backup_damage.py`: `test_damage_in_the_run_leaves_the_earlier_backup_as_it_was`.

**Cost:** The backup stays at its earlier step until the run has saved again, or has been mended.
