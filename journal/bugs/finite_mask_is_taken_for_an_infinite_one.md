# A mask of -10000 is taken for an infinite one

**Found by:** a model that tested models (`models/finite_mask_is_taken_for_an_infinite_one`).

**How it showed:** With scores over 10,000, PyTorch lets a later token through such a mask, and samebits doesn't.

**Cause:** The attention kernel can only hide a key.

**Fix:** Where the scores depend on float data, which has no bound, attention with a mask above -1e30 stays as products and a softmax. Graphs with the first rules keep the kernel.

**What failed:** The same was tried for all models. The loss was then PyTorch's, but a small language model with a mask of -10000 could no longer generate.

**Fix for models on tokens:** They keep the kernel, and the node records the mask's penalty. Each call takes the longest query and key of each row and head, whose product bounds the scores, and stops if that is over 45% of the penalty.
The bound is by row and head, and the padding is computed, so that every layout stops at the same step. Generation keeps the lengths in its cache, since a new key is also hidden from old queries.
The bound can stop a model whose true scores are lower. Exact scores would cost a second attention.

**Test:** `tests/interop/pytorch/test_finite_masks.py`.

**Cost:** On float data, such attention stores every score, and can't generate. On tokens, its padding is computed. A mask of minus infinity has neither cost. A stored graph has no penalty, and so no check.
