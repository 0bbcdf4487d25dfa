# An imported `elu` loses small inputs, and `lerp` its end

**Found by:** the tester of arithmetic, as leads.

**How it showed:** `elu` gave 0 for inputs from -6e-8 to 0, and `lerp` with a weight of 1 lost an end that was far smaller than the start.

**Cause:** `exp(x) - 1` and `a + w * (b - a)` cancel there.

**Fix:** Under a graph's second rules, `elu` takes a series above -0.02, and `lerp` goes from the nearer end, as PyTorch does. The same lead named `exp`, which is infinite from 88.38 and not 88.72. That stays: the canonical order defines it so, and such a step is stopped as not finite.

**Test:** `tests/models/pytorch/test_cancellation.py`.

**Cost:** A few more elementwise passes in each, not timed.
