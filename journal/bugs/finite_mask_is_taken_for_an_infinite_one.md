# A mask of -10000 is taken for an infinite one (open)

**Found by:** a model that tested models (`models/finite_mask_is_taken_for_an_infinite_one`).

**How it showed:** With scores over 10,000, PyTorch lets a later token through such a mask, and samebits doesn't.

**Cause:** The attention kernel can only hide a key.

**Fix:** None. Keeping such attention out of the kernel would stop every model with a finite mask from generating, to reproduce a leak that the mask is there to prevent.

**Test:** `test_a_score_can_outweigh_a_finite_mask` in `tests/models/pytorch/test_open_faults.py`.
