# A host that started while memory was busy waited for ever

**Found by:** the tester of `cluster`, a model, with `cluster/host_that_started_while_memory_was_busy_waits_for_ever.py`.

**How it showed:** It waited for more hosts, with the memory long free.

**Cause:** Free memory was read once.

**Fix:** The agent looks every 2 s, and offers the most that it has seen.

**Test:** `test_a_host_trains_once_its_memory_is_free` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** none.
