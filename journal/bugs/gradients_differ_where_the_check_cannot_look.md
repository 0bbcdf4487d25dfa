# A detached part of a fused layer wasn't decayed

**Found by:** a model that tested models (`models/gradients_differ_where_the_check_cannot_look`).

**How it showed:** That part stayed as it was, where PyTorch decays the whole weight.

**Cause:** The part became a parameter of its own, with no gradient.

**Fix:** A layer is cut only if all of its parts have a gradient, or none. The script's other case was a gate at the
kink of `hardsigmoid`, which trained here and never in PyTorch. That and `hardswish` now have rules of their own.

**Test:** `test_a_detached_part_of_a_fused_layer_stays_in_its_trained_weight` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
