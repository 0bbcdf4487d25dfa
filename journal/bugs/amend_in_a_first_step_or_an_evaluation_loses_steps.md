# `amend --step` during a held-out pass or a first step cost the steps since the last checkpoint

**Found by:** the independent check of the promises, a model (`history/amend_in_a_first_step_or_an_evaluation_loses_steps`).

**How it showed:** With 25 s of warning, an amendment of the step after a held-out pass had 20 steps redone. One in a generation's first step cost that step. No bit was wrong.

**Cause:** Ranks read their orders before they scored a step, and the leader [looked ahead in the log](amend_of_a_step_not_begun_loses_steps.md) only once it had timed a slow step.

**Fix:** Ranks read their orders again after a held-out pass. The leader looks ahead whenever it has had nothing to commit for a second.

**Test:** `tests/audit/test_amend_while_scoring.py`, and `tests/cluster/protocol/test_amendment_timing.py`.

**Cost:** One small all-reduce after each held-out pass. The leader's request each second is also made while ranks load.
