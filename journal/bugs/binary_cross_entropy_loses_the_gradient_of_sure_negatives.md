# A binary cross-entropy lost the gradient of sure negatives

**Found by:** a model that tested the clients (`binary_cross_entropy_loses_the_gradient_of_sure_negatives`), after a
lead from one that tested the arithmetic.

**How it showed:** A target of 0 got no gradient under a logit of about -17, so AdamW stopped where PyTorch's goes on.

**Cause:** The two terms of `(1 - t) * x + softplus(-x)` cancel there.

**Fix:** It is `(1 - t) * softplus(x) + t * softplus(-x)`, in `nn` and in imports. A script that resumes an earlier run
is traced again by the first rules, and must then give the stored graph.

**Test:** `tests/nn/test_small_probabilities.py`.

**Cost:** A second softplus for each element, and other last bits in new runs.
