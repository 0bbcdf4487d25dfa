# Evidence that was logged beside a full disk was lost in a restore

**Found by:** a reading of the known limits (K9).

**How it showed:** A void, a dispute or a failed self-test was logged while the checkpoints' own disk was full. After an older log was restored, the run passed on wrong weights.

**Cause:** Its intent could only go beside the checkpoints, so the log had the only copy. That was first taken for a limit with no fix.

**Fix:** The intent then goes into the run's own folder, on the log's disk.

**Limit:** If that disk is full or lost too, no copy is left.

**Cost:** One more listing of a directory wherever intents are read.

**Test:** `test_evidence_outlasts_a_full_disk_of_checkpoints_and_a_restored_log` in `tests/audit/test_lasting_verdicts.py`.
