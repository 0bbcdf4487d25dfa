# A batch without weight drops its penalty (open)

**Found by:** a model that tested models (`models/penalty_is_dropped_in_a_batch_without_weight`).

**How it showed:** In a batch with no label, PyTorch's clamped mean is 0 and its penalty still moves the weights. samebits takes no step for it (K32).

**Cause:** The penalty is spread over the rows by their weights.

**Fix:** None yet. A row's share needs the whole batch's count before the backward pass. Refusing the loss would refuse every masked mean with a penalty.

**Test:** `test_a_penalty_counts_in_a_batch_without_a_label` in `tests/models/pytorch/test_open_faults.py`.
