# The advice for a lost amendment that followed a rewind gave up the later steps

**Found by:** the model tester of the operator's tools (`operator/lost_amendment_after_a_rewind_cannot_be_given_again`).

**How it showed:** `amend --step` said to rewind first. That marked every later checkpoint as voided, and `train` redid their steps.

**Cause:** A rewind is also how a user gives those steps up, so it can't stand for a lost one.

**Fix:** `amend` says so, and gives the fork that keeps the steps. They go on in a new run, so the tester's script, which wants them in the
old one, still fails.

**Test:** `tests/store/test_lost_amendments.py`: `test_one_that_followed_a_rewind_is_not_told_to_give_up_the_later_steps`.

**Cost:** None.
