# A router with a bias divided zero by zero

**Found by:** a model that tested the arithmetic (`arithmetic/router_with_a_bias_divides_zero_by_zero`).

**How it showed:** The job ended with NaN once the bias had moved tokens off an expert whose score led by 50.

**Cause:** The chosen experts' probabilities were all 0, and `normalize` divided by their sum.

**Fix:** Where that sum is under 2^-24, the weights are the softmax of the chosen scores. A wider softmax alone would
have failed from a lead of 87. Taking that softmax everywhere was tried first, and changed the last bits of every such
router for no gain.

**Test:** `tests/nn/test_small_probabilities.py`.

**Cost:** One more softmax over each token's choices. In return, these models can now leave out padding.
