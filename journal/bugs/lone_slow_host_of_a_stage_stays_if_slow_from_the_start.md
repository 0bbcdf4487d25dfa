# A stage's only host stayed if it was slow from the start

**Found by:** the tester of the cluster's fixes, a model, with `lone_slow_host_of_a_stage_stays_if_slow_from_the_start.py`.

**How it showed:** The job did 0.4 steps a second, and not 11.5.

**Cause:** A host's first steps were taken to be usual for it.

**Fix:** Its stage's planned cost says what is usual.

**Test:** `test_a_slow_host_is_left_out_in_any_layout` in `tests/cluster/protocol/test_unhelpful_hosts.py`. There the host turns slow after a few steps, so only the script has one that is slow from the start.

**Cost:** none.
