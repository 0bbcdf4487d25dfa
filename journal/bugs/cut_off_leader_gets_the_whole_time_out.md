# A leader that lost its hosts before the store got the whole time-out

**Found by:** a model that read the records of real hosts. It is K67, and has no script.

**How it showed:** In the simulator it was replaced after 17 or 18 s, and not 4.

**Cause:** One renewal of the lease during the silence showed it to be alive, and nothing said when the next was due.

**Fix:** A lease that is written while a member is quiet promises the next one soon. Members then wait only for the silence limit.

**Test:** `test_so_is_a_leader_that_reaches_the_store_for_longer_than_its_hosts` in `tests/cluster/protocol/test_spot_fleet.py`.

**Cost:** One more field in a lease.
