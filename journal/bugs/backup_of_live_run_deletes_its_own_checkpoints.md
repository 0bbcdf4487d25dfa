# Training a backup of a live run deleted its checkpoints

**Found by:** a model, testing the `store` part, with `store/backup_of_live_run_deletes_its_own_checkpoints`.

**How it showed:** `tar` took `checkpoints/` before `log/`, so the copy's log had retired the checkpoints that the copy
held. `train` deleted them, and ended with code 3.

**Cause:** The sweep ran before a load, and no resume looked at a checkpoint that the log didn't keep.

**Fix:** Retired folders are swept only after a load, and only if the last checkpoint has all its files. After damage
the job lists the other folders, and revives one whose digest is the log's for its step.

**Test:** `tests/store/test_restores.py`: `test_a_backup_whose_log_is_newer_resumes_from_a_retired_one`, and
`test_a_retired_checkpoint_of_another_history_is_never_revived`.

**Cost:** A `generation` entry has the new key `revived`.
