# Amending a setting restarted the whole fleet

**Found by:** a model, on 64 real hosts.

**How it showed:** `amend --set cluster.min_hosts=16` took 138 s until the next step, since every host began again from the store.

**Cause:** The log's rules ended a fleet at any amendment.

**Fix:** A fleet outlasts an amendment that keeps the spec and the data, withdraws nothing that it follows, and changes only settings that a leader reads: `[checkpoint]`, `cluster.min_hosts` and `cluster.notice`. The next generation takes its processes over, as after an election.
A host's processes keep the other settings from their start, so those still restart it.

**Test:** `tests/cluster/protocol/fleet/test_generations.py`: `test_an_amendment_of_what_only_a_leader_reads_ends_no_process`. `tests/fleet/test_history.py`: `test_an_amendment_of_min_hosts_ends_no_process`.

**Cost:** None. Steps still wait for the amendment's full save. The gain was not timed on real hosts.

**Still open:** `test_an_amendment_of_the_watchdog_ends_no_process_of_a_fleet` in `tests/cluster/test_open_limits.py` is expected to fail.
