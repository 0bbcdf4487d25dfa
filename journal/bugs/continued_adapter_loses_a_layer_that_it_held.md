# A continued adapter lost a layer that the first one held

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/continued_adapter_loses_a_layer_that_it_held`).

**How it showed:** PEFT's logits were off, on the base that the adapter named.

**Cause:** The layer was frozen with an adapter on it, and so was taken for the base's.

**Fix:** A run records the tensors that its starting adapter held whole, and its own adapter holds them too. A
classifier's adapter also loads its base as a classifier.

**Test:** `tests/exporting/test_adapter_base.py`.

**Cost:** The sources get `adapter_held`. Earlier runs have no such record, and should be exported merged.
