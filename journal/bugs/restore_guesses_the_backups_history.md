# Restore guessed the backup's history from the damaged run

**Found by:** a model tester, in five ways.

**How it showed:** After a rewind, the restored run lacked step records, or one of the backup's amendments. Checkpoints that the backup kept were left out, and its next update deleted them. With the log lost, later amendments were dropped. A fed run that had lost its rows could not resume.

**Cause:** `restore` gave `recover` one checkpoint. That took the history from the checkpoint's `run.json`, and kept the run's later steps if their checkpoints were gone.

**Fix:** The backup's log gives the state, the records and all kept checkpoints. Later steps are always given up. Later amendments are taken from the run's newest checkpoint if its log lacks them, and each difference from the backup is named.

**Test:** `tests/history/test_restored_history.py`, and `tests/history/test_random_backups.py`.

**Cost:** `restore` copies every kept checkpoint that the run lacks, and not only the last.
