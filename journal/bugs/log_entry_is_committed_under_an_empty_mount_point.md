# A log entry was committed under an empty mount point

**Found by:** a model tester of the cluster under faults (`log_entry_is_committed_under_an_empty_mount_point`). Release 0.3.0 passes that script, as it gave up on a read-only disk at once.

**How it showed:** The run's disk went read-only, and was then unmounted. `rewind` gave 0 and was lost, and a leader showed about 800 steps that were in no log.

**Cause:** A writer looked for the entry before its own once, and then retried the write for up to 30 seconds. A model that reviewed the fix found the same for a manifest (`manifest_is_committed_under_an_empty_mount_point`).

**Fix:** A command notes the mount point that the run is under, as it does [for `checkpoints/`](saves_go_under_the_empty_mount_point_of_checkpoints.md). While that is no mount point, every write, listing and miss is an outage. And since a plain folder can be swapped too, no entry but the first makes `log/`.

Two first tries failed. To look for the previous entry around each write took a leader too many store calls. To require only `log/` was fooled by a leftover one (`entry_is_committed_beside_a_leftover_log`).

**Test:** `tests/store/test_unmounted.py`: `test_nothing_is_committed_under_the_runs_own_mount_point`.

**Cost:** A few system calls for each such call, unless the run is on the root's disk. If a copy takes the disk's place under a live job, the job must be started again.
