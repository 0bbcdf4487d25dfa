# A batch without weight drops its penalty

**Found by:** a model that tested models (`models/penalty_is_dropped_in_a_batch_without_weight`).

**How it showed:** In a batch with no label, PyTorch's clamped mean is 0 and its penalty still moves the weights. samebits takes no step for it (K32).

**Cause:** The penalty is spread over the rows by their weights.

**Fix:** Every element gets a spare weight of 2^-40, which outside the mask weighs only the penalty. The step's one division then gives the penalty whole in an empty batch, and the spare weight is lost in rounding in any other. A model tester found that the first fix missed a mask that is broadcast over features. Graphs with the first rules keep their form.

The clients' tester found more forms that lost it (`penalty_is_still_dropped_beside_a_clamped_count`). Sums of masked terms, `labels >= 0` and a mean that a tensor scales now keep it. With weights that are a difference, the spare weight had also dropped a clamp that binds.

The rest has no such form. Integer sums round the spare weight's gradient away, and a clamp that binds is no sum over rows. Both need the whole batch's weight before any backward pass. So one rule covers every loss that is left with a penalty and no lasting weight: a new run is refused if its data may have such a batch. Refusing the loss outright would also have refused data with a target in every row, which was always right.

**Open:** Rows after a source's first 20,000, and an amendment's new data, aren't checked. `test_a_late_batch_that_would_lose_its_penalty_is_refused` is expected to fail.

**Review:** The refusal's tester got past it with a source that begins late, an amendment to a smaller batch, and `(mean - 0.5) * weight` (`penalty_is_dropped_past_the_new_check`). All three are refused now.

**Test:** `tests/models/pytorch/test_penalties.py`.

**Cost:** Such a run logs `loss_weight`. A new run has other bits than 0.5.0's, or reads up to 20,000 rows at its start.
