# `softmax` dropped probabilities under 3e-17

**Found by:** a model that tested the arithmetic (`arithmetic/softmax_drops_probabilities_under_3e_minus_17`).

**How it showed:** A loss on a probability's logarithm was 34.7 in place of 22.7, and the worst row got no gradient.

**Cause:** The kernel shared attention's floor of -38.

**Fix:** Under a graph's `rules = 2`, it has the floor of `exp`, -87.

**Test:** `tests/nn/test_small_probabilities.py`.

**Cost:** A new run with a `softmax` has another spec. Such small probabilities can make subnormal numbers in backward,
which are slow on some processors. That was not measured.
