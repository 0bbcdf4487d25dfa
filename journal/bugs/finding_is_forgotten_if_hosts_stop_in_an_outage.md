# A finding was lost when hosts stopped in an outage

**Found by:** a model tester of faults, with the script `finding_is_forgotten_if_hosts_stop_in_an_outage`.

**How it showed:** A spot check named a host while the store was down. The hosts were stopped, said nothing of it, and the rerun kept the wrong step.

**Cause:** A finding lives in the hosts' memory until it is logged.

**Fix:** A host that ends before it has heard of the void prints the finding, and what to do.

**Still open:** the log doesn't get it. The store is the only place that outlasts preemptible hosts, and it can't be written.

**Test:** `test_hosts_that_end_before_a_finding_is_logged_tell_of_it` in `tests/cluster/protocol/test_juries.py`, and an expected failure beside it.
