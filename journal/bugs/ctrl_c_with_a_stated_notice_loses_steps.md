# Ctrl-C with `cluster.notice` lost steps

**Found by:** the tester of `history`, a model, with `history/ctrl_c_with_a_stated_notice_loses_steps.py`.

**How it showed:** The host said that a step hung, and the job redid finished ones.

**Cause:** The leader let the host work through its notice, while its agent gave up after 4 s.

**Fix:** A heartbeat says that the host was interrupted, and the leader then stops at the step's end.

**Test:** `test_ctrl_c_works_through_no_notice` in `tests/cluster/protocol/test_spot_fleet.py`.

**Cost:** none.
