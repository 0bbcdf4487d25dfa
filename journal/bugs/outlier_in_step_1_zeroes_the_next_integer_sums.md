# Open: an outlier in step 1 makes the next steps' integer sums zero

**Found by:** a model that tested the arithmetic, as a lead with no script.

**How it showed:** One target of 1e9 in the first leaf of step 1, among targets of about 1. Steps 2 to 11 had a gradient
norm of exactly 0, and training then went on as usual.

**Cause:** Step 1 sets the quanta with no limit on their rise, and afterwards they fall only to a quarter in each step.
A later outlier is capped, and does no such harm.

**Fix:** **Open.** Two changes were weighed, and neither was built. A faster fall after sums of all zeros would make a
loss that is really flat for two steps, such as a hinge's, saturate when it wakes. Taking the first quanta from the
middle of three leaves, with a limit on step 1's rise, should work, but needs a spec key in every new run with integer
sums.

**Test:** `tests/optim/test_first_quanta.py`, which is expected to fail.

**Cost:** none.
