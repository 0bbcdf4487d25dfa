# A summed term that starts at 0 was misscaled during a ramp

**Found by:** a model that tested models (`models/summed_term_that_starts_at_zero_escapes_the_ramp_check`).

**How it showed:** A summed KL term counted 4 times too much.

**Cause:** A sum was recognized only by a difference in values on the first rows.

**Fix:** With a ramp, the graphs for the batch and for twice the batch must have the same constants.

**Test:** `test_a_ramp_takes_no_sum_that_starts_at_zero_but_any_mean` in `tests/models/pytorch/test_unseen.py`.

**Cost:** With a ramp, `(x / len(x)).sum()` is refused too. Write `x.sum() / len(x)`.
