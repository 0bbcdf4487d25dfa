# A mask of -10000 is taken for an infinite one

**Found by:** a model that tested models (`models/finite_mask_is_taken_for_an_infinite_one`).

**How it showed:** With scores over 10,000, PyTorch lets a later token through such a mask, and samebits doesn't.

**Cause:** The attention kernel can only hide a key.

**Fix:** Where the scores depend on float data, which has no bound, attention with a mask above -1e30 stays as products and a softmax. Graphs with the first rules keep the kernel.

**Open:** The same was tried for all models. The loss was then PyTorch's, but a small language model with a mask of -10000 could no longer generate. That is worse than hiding a key whose score the weights alone have raised by 10,000, so models on tokens keep the kernel.

**Test:** `tests/models/pytorch/test_finite_masks.py`, with one expected failure.

**Cost:** Such attention stores every score, and can't generate. A mask of minus infinity gets the kernel back.
