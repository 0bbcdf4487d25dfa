# A scheduled backup deleted the checkpoint that was being restored

**Found by:** a model tester.

**How it showed:** `restore` ended with code 3 and "Try again". The second try restored the state that the user wanted to leave, and no copy had the other.

**Cause:** Neither command knew of the other.

**Fix:** `restore` writes a hold, which names the head of the backup that it reads, in the backup and in the run. `backup` deletes nothing that a held log keeps. A restore that was cut off goes on with the held log, or asks for `--step` if the run has trained since. See [restoring](../restoring.md).

**Test:** `tests/history/test_restored_history.py`: `test_a_backup_spares_what_a_restore_is_reading`, and the test after it.

**Cost:** A restore that is abandoned keeps one set of checkpoints in the backup, and each `backup` names the file that frees them. A read-only backup delays `restore` by up to three seconds, and has no hold if the target is a new place.
