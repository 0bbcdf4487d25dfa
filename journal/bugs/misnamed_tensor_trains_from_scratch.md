# A misnamed tensor trained from scratch

**Found by:** a model that read the documents (K31).

**How it showed:** Two warnings were the only sign.

**Cause:** Missing parameters and unused tensors were never compared.

**Fix:** A job is refused if an unused tensor has the size of a missing parameter.

**Test:** `test_a_misnamed_tensor_is_refused` in `tests/job/test_lineage.py`.

**Cost:** To replace a layer under a new name, leave the old one out of the weights.
