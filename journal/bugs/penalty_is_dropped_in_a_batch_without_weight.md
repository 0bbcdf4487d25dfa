# A batch without weight drops its penalty

**Found by:** a model that tested models (`models/penalty_is_dropped_in_a_batch_without_weight`).

**How it showed:** In a batch with no label, PyTorch's clamped mean is 0 and its penalty still moves the weights. samebits takes no step for it (K32).

**Cause:** The penalty is spread over the rows by their weights.

**Fix:** Every element gets a spare weight of 2^-40, which outside the mask weighs only the penalty. The step's one division then gives the penalty whole in an empty batch, and the spare weight is lost in rounding in any other. A model tester found that the first fix missed a mask that is broadcast over features. Graphs with the first rules keep their form.

**Open:** Integer sums have a quantum for ordinary batches, so they would round such a gradient away, or up to a quantum that the division makes huge. A clamped sum of float weights may be as small as any spare weight. Both need a second sum of gradients, with its own divisor. Neither was tried. The penalty is also lost if the mean is scaled by a tensor, or if its values aren't plainly 0 without weight.

**Test:** `tests/models/pytorch/test_penalties.py`, with two expected failures.

**Cost:** Such a run logs `loss_weight`. A new run has other bits than 0.5.0's.
