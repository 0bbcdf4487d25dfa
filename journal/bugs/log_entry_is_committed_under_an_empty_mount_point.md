# A log entry was committed under an empty mount point

**Found by:** a model tester of the cluster under faults (`log_entry_is_committed_under_an_empty_mount_point`). Release 0.3.0 passes that script, as it gave up on a read-only disk at once.

**How it showed:** The run's disk went read-only, and was then unmounted. `rewind` gave 0 and was lost, and a leader showed about 800 steps that were in no log.

**Cause:** A writer looked for the entry before its own once, and then retried the write for up to 30 seconds.

**Fix:** In a directory, each retry looks for that entry again, and no entry but the first makes `log/`. To look before and after every attempt was tried first, and took a leader too many store calls.

**Test:** `tests/store/test_passing_faults.py`: `test_no_entry_is_committed_under_an_empty_mount_point`.

**Cost:** One `stat` for each entry.
