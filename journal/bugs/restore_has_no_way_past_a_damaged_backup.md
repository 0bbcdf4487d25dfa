# The advice for a damaged backup made it unusable

**Found by:** a model tester.

**How it showed:** `restore` advised `recover BACKUP`. After that, both `restore` and `backup` called the backup another run.

**Cause:** `recover` appended to the backup's log, which parted it from the run's.

**Fix:** `restore --step` takes an earlier checkpoint, and the message names the last whole one.

**Test:** `tests/history/test_restored_history.py`: `test_the_advice_for_a_damaged_backup_works`.

**Cost:** None.
