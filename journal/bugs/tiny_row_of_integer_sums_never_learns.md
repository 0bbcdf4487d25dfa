# A row with a tiny gradient never learned under integer sums

**Found by:** a model tester of the rule for noisy sums.

**How it showed:** With AdamW and a tiny `eps`, a row whose gradient was 10^9 or 10^12 times smaller than another's kept its first weights. With floats it learned.

**Cause:** All rows of a parameter shared one least quantum, under which that row's terms rounded to zero.

**Fix:** Where the optimizer could move such a row, it gets [its own floor](../own-floors.md).

**Test:** `test_a_row_with_a_far_smaller_gradient_than_the_others_learns` in `tests/optim/test_noise.py`, and `tests/frozen/test_own_floors.py`.

**Cost:** New runs and forks with integer sums get other bits if they have no clipping, or a tiny `eps`. A row that wakes after it has sunk costs a second try.
