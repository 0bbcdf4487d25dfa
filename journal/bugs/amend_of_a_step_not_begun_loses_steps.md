# `amend --step` of a step that no rank had begun lost steps

**Found by:** a model that checked the record under faults (`history/amend_of_a_step_not_begun_loses_steps`).

**How it showed:** With steps of some seconds, the ranks were two steps short of it when the command ended. They ran
past it, and went back to the last checkpoint.

**Cause:** The leader read the log only when it next committed, by when the ranks had begun another step. They read its
order to stop only at the start of the one after that.

**Fix:** While steps take longer than a second, the leader looks at the log's next slot each second. Ranks read its
orders just before they add up the step's totals. A limit at the amendment's step would not have been enough, since
ranks decide together whether to save only within a step. Ranks that are within a second or so of the step can still
pass it.

**Test:** `tests/cluster/protocol/test_amendment_timing.py`, and `tests/training/test_worker.py` for the orders.

**Cost:** One more request to the store each second, from the leader, while steps are slow.
