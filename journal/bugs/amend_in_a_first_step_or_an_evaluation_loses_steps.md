# `amend --step` can still cost the steps since the last checkpoint

**Open.**

**Found by** the independent check of the promises, a model: `history/amend_in_a_first_step_or_an_evaluation_loses_steps`.

**How it shows.** With 25 s of warning, an amendment of the step after a held-out pass had 20 steps redone. One in a generation's first step cost that step. No bit is wrong.

**Cause.** Ranks read their orders before they score a step, and the leader looks ahead in the log only once it has timed a step.

**What was tried.** [The look-ahead](amend_of_a_step_not_begun_loses_steps.md) mended the usual case. What is left needs the orders to be read again with the held-out
loss's all-reduce, and a look-ahead before any step is timed.

**Test.** `tests/audit/test_amend_while_scoring.py`, an expected failure.
