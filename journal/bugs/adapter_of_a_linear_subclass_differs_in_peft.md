# An adapter in a linear layer that also scales gave other results in PEFT

**Found by:** the model tester of models (`models/adapter_of_a_linear_subclass_differs_in_peft`).

**How it showed:** The adapter of a subclass of `Linear` that scales its result loaded in PEFT, and gave another loss.

**Cause:** Our adapter is added to the product, and PEFT's to the result of the layer's `forward`.

**Fix:** A new run records the linear layers that compute more than their product and bias, and `export --adapter` refuses those.
The merged export was always right.

**Test:** The last of `tests/exporting/test_adapter_base.py`.

**Cost:** A new key in the sources. Stored runs lack it, and export as before.
