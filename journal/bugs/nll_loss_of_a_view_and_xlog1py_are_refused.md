# `nll_loss` of a reshaped `log_softmax`, and `xlog1py` at 0, were refused

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** The first was refused as an unknown operation. The second had a gradient of NaN where `x` is 0 and `y` is
below -1, and PyTorch's is finite. The report named `entr` too, but in the seven forms that were tried it wasn't finite only
where PyTorch wasn't.

**Cause:** `nll_loss` was known only directly after `log_softmax`. PyTorch's definition of `xlog1py` in other operations has
another gradient than its kernel.

**Fix:** The pattern follows views that keep the classes' axis whole, and `xlog1py` has a rule like that of `xlogy`.

**Test:** `test_nll_loss_takes_a_view_of_a_log_softmax` and `test_gradients_at_zero_are_pytorchs` in
`tests/models/pytorch/test_unseen.py`.

**Cost:** None.
