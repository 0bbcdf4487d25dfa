# A sound host with the largest stage was left out

**Found by:** the tester of the cluster's fixes, a model, with `sound_host_with_the_largest_stage_is_left_out.py`.

**How it showed:** With a large vocabulary, the last stage's host was put in quarantine. No release had this.

**Cause:** The new rule for a stage's only host took all stages to be equal.

**Fix:** Times are scaled by each stage's planned cost.

**Test:** `test_a_host_whose_stage_is_the_largest_by_far_stays` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** none.
