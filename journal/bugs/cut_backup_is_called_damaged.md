# A backup that was cut off was called damaged

**Found by:** a model tester.

**How it showed:** `verify` and `export` ended with code 3 on a backup whose update was killed while it added log entries.

**Cause:** Readers believed a head between the old and the new one, whose checkpoints were never copied.

**Fix:** Readers stop at the old head until the last new entry is there.

**Test:** `tests/history/test_restored_history.py`: `test_readers_of_a_backup_that_was_cut_off_see_the_earlier_one`.

**Cost:** One more request whenever a reader opens a log.
