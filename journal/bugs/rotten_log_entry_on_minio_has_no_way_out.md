# A rotten log entry on MinIO had no way out

**Found by:** a model that tested the stores (`store/rotten_log_entry_on_minio_has_no_way_out`).

**How it showed:** With one flipped bit in the last entry on MinIO's drive, `train`, `verify` and `rewind --skip-damaged` gave 75 for
ever. MinIO answers 503 for such an object.

**Cause:** A file is damaged if it stays unreadable while one like it reads. In a bucket only checkpoints' files were compared.

**Fix:** A log entry that has failed for 30 s is compared with the run's specs. A gateway may cut long replies, so at first only
one as large counted. That left 75 for an entry larger than every spec, for the spec itself and for a run's only manifest. Now a file that is longer than
the one that reads is asked for in pieces of that length, and is damaged if a piece fails. A host's own requests give up sooner, so they never call an entry damaged.

**Test:** `tests/store/test_stubborn_buckets.py`: `test_an_entry_that_alone_stays_unreadable_can_be_skipped`, and
`test_a_file_that_rots_on_minios_drive_is_damaged`, which flips a bit under a real MinIO.

**Cost:** A command that reads the whole log still asks for a skipped entry, and waits those 30 s for it.
