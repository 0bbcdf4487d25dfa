# A slow host with no rows was never left out

**Found by:** the tester of `cluster`, a model, with `cluster/slow_host_is_never_left_out_after_a_restart.py`.

**How it showed:** After a restart the job had a tenth of its speed.

**Cause:** A host was slow only by its rows' speed in this generation.

**Fix:** Every host is charged for being late at a step's totals and at its end, whatever its rows. One whose speed is unknown may hold up a quarter of a step and 50 ms, so that jitter in reports blames nobody. Steps that waited for a save don't count, since a slow bucket could otherwise get a sound host left out. A tester of the fix read that, but couldn't show it.

**Test:** `test_a_slow_host_is_left_out_in_any_layout` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** none.
