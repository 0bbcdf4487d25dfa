# A penalty shrank with a clamped sum of weights

**Found by:** a model that tested models (`models/penalty_shrinks_with_a_clamped_sum_of_weights`).

**How it showed:** In a batch whose weights added up to under 1, the penalty was multiplied by that sum.

**Cause:** The penalty is spread over the weights, but the step divides by their clamped sum.

**Fix:** A new run with float weights, a clamp above 1e-6 and such a term is refused. The right share for a row needs
the whole batch's sum, which no rank has before its backward pass. A batch with no weight at all still has no penalty.

**Test:** `test_a_penalty_beside_a_clamp_that_may_bind_is_refused` in `tests/models/pytorch/test_unseen.py`.

**Cost:** A float mask in such a loss must be made bool.
