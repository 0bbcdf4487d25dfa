# A differing redo shortly before an amendment ended the job

**Found by:** the tester of the record under faults, a model (`history/redo_near_an_amendment_ends_the_job`).

**How it showed:** Three hosts, with 100,000 steps to go, ended with code 4.

**Cause:** The generation's last step was taken for the job's. It is also the next amendment's, or any one host's
`--until`.

**Fix:** The job ends at the run's length, or at the largest `--until` of its hosts.

**Test:** `tests/cluster/protocol/test_voiding.py`.

**Cost:** None.
