# An outlier in step 1 made the next steps' integer sums zero

**Found by** a model that tested the arithmetic, as a lead with no script.

**How it showed.** One target of 1e9 in the first leaf of step 1, among targets of about 1. Steps 2 to 11 had a gradient
norm of exactly 0. In the last of eight leaves, it zeroed steps 2 to 5.

**Cause.** The first leaf alone set the quanta, and step 1 could raise them by any factor. Afterwards they fall only to a quarter in each step.

**Fix.** The first quanta come from the median of three leaves, and rise at most 32 times in step 1. An outlier is then capped and reported, as in any
later step. With two leaves, a rise of 128 left step 2's norm 19% off, and one of 32 left it 0.1% off. A faster fall after sums of all zeros was
rejected: a loss that is really flat for two steps, such as a hinge's, would saturate when it wakes.

A step 1 of one leaf at first had nothing to be measured against, and is now compared with the next two leaves of the sample order.
If two of the three are that large, theirs counts as the usual size, and the quanta fall from there.

**Test.** `tests/optim/test_first_quanta.py`, and the frozen run `median_quanta`.

**Cost.** New runs with integer sums have the spec key `median_quanta`, and other bits than 0.3.0 gave. Step 1 computes two more leaves twice.
