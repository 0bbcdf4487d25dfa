# Leaves of other hosts starved a fed job

**Found by:** a model, reviewing the fixes to feeds and data, with `leaves_of_other_hosts_starve_a_fed_job`.

**How it showed:** With a leave in every call, no step was committed.

**Cause:** I had the leader drop the step whenever any host with the function left.

**Fix:** Only the leave of the host that calls it does that.

**Test:** `tests/cluster/test_feeds.py`: `test_a_call_counts_though_another_host_with_the_function_leaves`.

**Cost:** None.
