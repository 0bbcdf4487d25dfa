# `rows` and `inspect` refused committed steps

**Found by** the tester of the operator's tools, a model: `operator/rows_refuses_committed_steps_of_a_superseded_run`.

**How it showed.** Steps past the fork couldn't be looked at in a superseded parent.

**Cause.** Both took the run's length for its last step.

**Fix.** One function gives the later of that and the last committed step.

**Test.** `tests/audit/test_true_reports.py`: `test_every_committed_step_of_a_superseded_run_can_be_looked_at`.

**Cost.** None.
