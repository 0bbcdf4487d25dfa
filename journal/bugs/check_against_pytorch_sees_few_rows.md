# The check against PyTorch sees only a few rows (open)

**Found by:** a model that read the documents (K23).

**How it showed:** A difference that they don't reach is trained. For a feed, they are its example's.

**Cause:** The check is a sample.

**Fix:** None. The known differences of this kind are the finite mask and the penalty of a batch without weight.

**Test:** `test_a_score_can_outweigh_a_finite_mask` in `tests/models/pytorch/test_open_faults.py`.
