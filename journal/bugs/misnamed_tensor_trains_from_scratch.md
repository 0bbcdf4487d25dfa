# A misnamed tensor trained from scratch

**Found by:** a model that read the documents (K31).

**How it showed:** Two warnings were the only sign.

**Cause:** Missing parameters and unused tensors were never compared.

**Fix:** A new run is refused if an unused tensor has the size of a missing parameter.

The rest of K31 is no bug. A parameter that no tensor could be meant for is a new layer, which starts from its seeded initializer. And the canonical order defines Muon on each part of a fused layer, so that a model trains alike whether its source fuses them or not.

**Test:** `test_a_misnamed_tensor_is_refused` in `tests/job/test_lineage.py`.

**Cost:** To replace a layer under a new name, leave the old one out of the weights.

**Review:** The clients' tester found that this advice didn't say how, for `weights=RUN` (`new_head_on_a_runs_weights_is_refused`). A renamed head and a replaced one look the same, so the refusal stays. It now names the dict from `state_dict`, which keeps the run's tokenizer when a tensor is deleted from it. Such a run doesn't hear of later evidence against the first.
