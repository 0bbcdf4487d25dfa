# A slow host in a TP group was never left out

**Found by:** the tester of `cluster`, a model, with `cluster/slow_host_in_a_tp_group_is_never_left_out.py`.

**How it showed:** The job stayed at a small part of its speed.

**Cause:** A group's rows count for its first host, so the others had no speed.

**Fix:** Every host is charged for being late at a step's totals and at its end, whatever its rows. One whose speed is unknown may hold up a quarter of a step and 50 ms, so that jitter in reports blames nobody.

**Test:** `test_a_slow_host_is_left_out_in_any_layout` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** none.

**Still open:** On very crowded cores the script failed once, with the host still in the job after 80 s. Two traced runs beside busy loops left it out after 48 and 64 s. They charged the right host, but slowly, since only its waits beyond a quarter of a step and 50 ms count. Charging whole waits could blame sound hosts on crowded machines, and wasn't tried. `tests/cluster/test_open_limits.py` has an expected failure.
