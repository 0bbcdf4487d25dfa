# A script couldn't score the part of a split that it trains on

**Found by** a second model tester of the fixes to data: `scoring_the_training_part_is_refused`.

**How it showed.** `held_out_sets={"seen": train}` was refused if `train` came from `hold_out`. 0.3.0 took it.

**Cause.** Only a whole dataset could be given as both.

**Fix.** So can a part, if it is all that the run trains on. The first fix took any equal rows, and [let a leak through](held_out_part_in_a_mixture_is_trained_on.md).

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_script_may_score_the_very_part_that_it_trains_on`.

**Cost.** None.
