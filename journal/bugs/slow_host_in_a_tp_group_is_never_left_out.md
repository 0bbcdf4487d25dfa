# A slow host in a TP group was never left out

**Found by:** the tester of `cluster`, a model, with `cluster/slow_host_in_a_tp_group_is_never_left_out.py`.

**How it showed:** The job stayed at a small part of its speed.

**Cause:** A group's rows count for its first host, so the others had no speed.

**Fix:** Every host is charged for being late at a step's totals and at its end, whatever its rows. One whose speed is unknown may hold up a quarter of a step and 50 ms, so that jitter in reports blames nobody.

**Test:** `test_a_slow_host_is_left_out_in_any_layout` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** none.

**Since:** On crowded cores the script failed, with the host still in the job after 80 s. A trace showed the right host being charged, but only about half of the time that passed: the quarter and the 50 ms were taken off every wait.
They are now a threshold, and a wait over it counts in full, less what the host's rows save. A steady wait leaves out no host that it didn't before, only sooner. Beside two busy loops, the script's job had its speed back after 32 s, against 56 (one run each).

A host under the threshold had stayed for good. Now all hosts of a group that spans hosts have its speed, and those of a slow group are charged for being later than their partners.
The three tests that follow the one above show both, and that sound hosts which are late in turn all stay.
