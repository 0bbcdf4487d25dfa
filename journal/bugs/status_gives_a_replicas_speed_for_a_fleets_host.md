# `status` gave one replica's speed as its host's

**Found by:** a model tester.

**How it showed:** On the fleet's step, a host with three replicas delivered 1.71 rows/s, and was shown at 0.91. So the wrong host was called slow.

**Cause:** A record added up the seconds of leaves that ran side by side. Only the time kept divided them by the replicas.

**Fix:** The record itself has the seconds over the replicas.

**Test:** `tests/cluster/protocol/fleet/test_times.py`: `test_a_hosts_seconds_are_those_of_its_replicas_side_by_side`.

**Cost:** Records that 0.7.0 logged keep the sum.
