# `verify` accused an adapter of release 0.2.0

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/verify_accuses_an_adapter_of_0_2_0`).

**How it showed:** An untouched adapter with trained biases was called damaged.

**Cause:** That release held such layers whole, and later ones hold only the biases.

**Fix:** An earlier adapter with other tensors than today's is reported as unchecked, not as damaged.

**Test:** `tests/exporting/test_adapter_base.py`.

**Cost:** None.
