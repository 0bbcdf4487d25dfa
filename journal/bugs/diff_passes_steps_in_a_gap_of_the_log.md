# `diff` passed runs that part within a gap of one log

**Found by:** the model tester of the operator's tools (`operator/diff_passes_steps_in_a_gap_of_the_log`).

**How it showed:** One run's older log had been brought forward, and the other was amended at a step in that gap. `diff` gave 0.

**Cause:** It compared the specs of the last step that both have a record of.

**Fix:** It also compares those of each later step that both have reached, and at which an amendment begins.

**Test:** `tests/store/test_mixed_copies.py`: `test_diff_compares_the_specs_of_those_steps`.

**Cost:** None.
