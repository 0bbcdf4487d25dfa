# A barred host outlived its failed job

**Found by:** the tester of the record under faults, a model (`history/barred_host_outlives_a_failed_job`).

**How it showed:** The job ended with code 4, and the barred host's `join` went on waiting.

**Cause:** It ignored any failure of the generation in which it had first read its bar, which is usually the one that
goes on without it.

**Fix:** It ignores only a failure that was in the log before it came, since that job may be starting again.

**Test:** `tests/cluster/protocol/test_voiding.py`.

**Cost:** None.
