# `l1_loss` lost its `weight`

**Found by:** a model that tested models (`models/l1_loss_weight_is_ignored`).

**How it showed:** A run whose first rows had equal weights trained without them.

**Cause:** PyTorch doesn't hand that argument on to a `TorchFunctionMode`, and the export is one.

**Fix:** The capture compares what each of PyTorch's Python functions was given with what it handed on. It writes this
loss out, and refuses any other dropped argument.

**Test:** `test_l1_loss_keeps_its_weight` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
