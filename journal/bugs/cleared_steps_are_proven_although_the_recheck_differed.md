# Cleared steps were proven though the recheck differed

**Found by:** a model tester of the core, with the script `cleared_steps_are_proven_although_the_recheck_differed`.

**How it showed:** A machine spoiled steps 11, 59 and 61. The last two were voided, and step 11 passed.

**Cause:** After the void, the suspicion had no step left to recheck, and was dropped with its cleared ones.

**Fix:** A recheck that differs makes them steps to recheck. That may be the whole run.

**Test:** `test_a_recheck_that_differs_leaves_the_suspects_cleared_steps_unproven` in `tests/audit/test_lasting_verdicts.py`.
