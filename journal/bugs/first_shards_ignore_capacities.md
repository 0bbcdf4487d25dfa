# A fleet's first shards ignored the hosts' capacities

**Found by:** a model tester, by reading. The simulator then showed it.

**How it showed:** A host with more cores than the others, and the same memory, got more shards than it could hold.

**Cause:** The first shards were placed by cores alone, while each shape has room for an even share.

**Fix:** They keep to the capacities too. Only if no placement is found within those are they placed as before.

**Test:** `tests/cluster/protocol/fleet/test_room.py`: `test_a_host_with_more_cores_gets_no_more_first_shards_than_it_can_hold`.

**Cost:** None.
