# A misnamed tensor trained from scratch

**Found by:** a model that read the documents (K31).

**How it showed:** Two warnings were the only sign.

**Cause:** Missing parameters and unused tensors were never compared.

**Fix:** A new run is refused if an unused tensor has the size of a missing parameter.

The rest of K31 is no bug. A parameter that no tensor could be meant for is a new layer, which starts from its seeded initializer. And the canonical order defines Muon on each part of a fused layer, so that a model trains alike whether its source fuses them or not.

**Test:** `test_a_misnamed_tensor_is_refused` in `tests/job/test_lineage.py`.

**Cost:** To replace a layer under a new name, leave the old one out of the weights.
