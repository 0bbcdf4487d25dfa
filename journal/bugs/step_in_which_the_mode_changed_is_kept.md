# A step in which a rank's rounding mode changed was kept

**Found by** a tester of the fixes to ranks, a model: `ranks/step_in_which_the_mode_changed_is_kept`. The fix for flushed subnormal numbers caused it.

**How it showed.** The wrong step was committed, the next pass raised, and the job went on from the wrong state, with code 0. Release 0.3.0 had voided it by a spot check.

**Cause.** The mode was checked only before a pass, and that error ended the generation before any piece was compared.

**Fix.** It is also checked after each pass and after the update, so the rank never reports its part of such a step.

**Test.** `tests/training/test_inherited.py`: `test_a_step_in_which_the_mode_changed_is_not_reported`.

**Cost.** None.
