# A rescue that only some ranks made stalled the job

**Found by:** the core's tester, a model, by reading. Its 14 tries on real hosts never met the race, so only the simulator has shown it.

**How it showed:** With saved sums, a hang ended during a stated notice just as the leader ordered the step before to be saved. No step followed until the notice ran out.

**Cause:** That save never became whole. The order for the next one named a step that the rescuing ranks had saved already, so they waited for another order.

**Fix:** The order for a rescue also asks for a save of a later step.

**Test:** `test_a_rescue_that_only_one_host_makes_holds_up_no_step` in `tests/cluster/protocol/test_spot_fleet.py`.

**Cost:** none.
