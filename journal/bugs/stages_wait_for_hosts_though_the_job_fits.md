# A job with stages waited for more hosts, though it fitted

**Found by:** the model that fixed the cluster, while [measuring memory](../memory-through-faults.md). It has no script.

**How it showed:** One of three hosts left. The other two said that the job didn't fit, and waited for ever. `plan` said that it did.

**Cause:** A running job's search for cuts starts from its last stages, and tries only a few exactly. It missed those that a new job's search finds.

**Fix:** If that search finds nothing, the job searches as a new one would.

**Test:** `test_survivors_get_a_layout_whenever_a_new_job_would` in `tests/planning/test_moves.py`.

**Cost:** A second search before a job waits.
