# A batch without weight drops its penalty

**Found by:** a model that tested models (`models/penalty_is_dropped_in_a_batch_without_weight`).

**How it showed:** In a batch with no label, PyTorch's clamped mean is 0 and its penalty still moves the weights. samebits takes no step for it (K32).

**Cause:** The penalty is spread over the rows by their weights.

**Fix:** Every element gets a spare weight of 2^-40, which outside the mask weighs only the penalty. The step's one division then gives the penalty whole in an empty batch, and the spare weight is lost in rounding in any other. A model tester found that the first fix missed a mask that is broadcast over features. Graphs with the first rules keep their form.

The clients' tester found more forms that lost it (`penalty_is_still_dropped_beside_a_clamped_count`). Sums of masked terms, `labels >= 0` and a mean that a tensor scales now keep it. With weights that are a difference, the spare weight had also dropped a clamp that binds.

The rest has no such form. Integer sums round the spare weight's gradient away, and a clamp that binds is no sum over rows. Both need the whole batch's weight before any backward pass. Release 0.6.0 therefore refused a new run if 20,000 sampled rows gave it a chance of such a batch. Its tester got past that with a source that begins late, an amendment to a smaller batch, and `(mean - 0.5) * weight`, and later rows were never seen.

The prediction is gone. The spec has `needs_weight`, and `optimizer.decide` refuses the step whose batch has no weight, before anything is applied. `train.skip` is the way on. Feeds and smaller batches, which the prediction had to refuse outright, now work. A stored run has no such key, and goes on as it did.

That exposed a second fault. The comparison with PyTorch chose its rows by the mask alone, so on sparse weights it compared two rows without any, and blamed the import. It now looks for rows with weight.

**Test:** `tests/interop/pytorch/test_penalties.py`.

**Cost:** Such a run logs `loss_weight`. A new run has other bits than 0.5.0's.
