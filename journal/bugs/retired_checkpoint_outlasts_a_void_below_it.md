# A retired checkpoint outlasted a void below it

**Found by:** the last check of the promises, a model, in storm 10108, with `retired_checkpoint_outlasts_a_void_below_it`. 0.5.0 has it too.

**How it showed:** Four checkpoints were retired under 2 s before a void, and were still there when the run ended at an earlier step.

**Cause:** A sweep deletes what an earlier one missed only if the run has saved a later step, since it may be the only copy of a sound state.

**Fix:** It also deletes those whose step a fault has voided, as it does with the kept ones. After a rewind they still wait, since their steps may be sound.

**Test:** `tests/audit/test_voids.py`: `test_what_was_retired_just_before_a_void_of_its_step_is_swept`.

**Cost:** None.
