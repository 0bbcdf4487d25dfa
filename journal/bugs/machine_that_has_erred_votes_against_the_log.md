# A machine that had erred by itself helped to void sound steps

**Found by:** the search's seed 20047 in CI, after a change of timing.

**How it showed:** Three machines with one error outvoted two sound ones, and steps 5 to 32 were voided.

**Cause:** One of the three was in doubt for a wrong result of its own, and still counted as an independent witness.

**Fix:** Its redos don't count towards a void. [A vote of three](../a-vote-of-three.md) shows why three machines with nothing against them can't be stopped.

**Test:** `test_two_machines_void_nothing_with_a_third_that_has_erred_by_itself` in `tests/cluster/protocol/test_juries.py`.

**Cost:** A job with too few other machines ends with code 4, where it would have mended a wrong step.
