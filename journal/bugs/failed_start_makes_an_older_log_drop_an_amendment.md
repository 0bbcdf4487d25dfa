# A failed start made an older log drop an amendment

**Found by:** a model tester of backups and upgrades (`failed_start_makes_an_older_log_drop_an_amendment`). No release had it.

**How it showed:** A run of 0.3.0 was restored, and started once before `checkpoints/` was back. The next start took up an amended checkpoint with no proof, and trained on without its amendment.

**Cause:** The failed start's generations took the numbers of the lost ones, and a checkpoint of the log's last generation was trusted.

**Fix:** Only the generation that committed the log's last steps is trusted. Any other's checkpoint must be [proven](backup_of_0_3_0_with_an_older_log_does_not_resume.md).

**Test:** `tests/store/test_restores.py`: `test_failed_starts_neither_replace_that_proof_nor_prevent_it`.

**Cost:** A log that was copied between a generation's start and its first step needs the proof too.
