# The check against PyTorch sees only a few rows (open)

**Found by:** a model that read the documents (K23).

**How it showed:** A difference that they don't reach is trained. For a feed, they are its example's.

**Cause:** The check is a sample.

**Fix:** None is possible for the check itself. To see every row at every step's weights, PyTorch would have to do the whole training. It can't ask for equal bits either, since PyTorch adds in another order. So each mistranslation is a bug of its own. The known ones are [the finite mask](finite_mask_is_taken_for_an_infinite_one.md) and [the penalty](penalty_is_dropped_in_a_batch_without_weight.md), both mended in part.

**Test:** The expected failures in `test_finite_masks.py` and `test_penalties.py` of `tests/models/pytorch`.
