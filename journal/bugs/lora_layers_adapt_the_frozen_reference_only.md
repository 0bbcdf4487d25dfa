# `lora.layers` adapted only the frozen reference

**Found by:** a model that tested models (`models/lora_layers_adapt_the_frozen_reference_only`).

**How it showed:** With a reference declared before its policy and `layers = ["q_proj"]`, only the reference trained, and
was exported.

**Cause:** Only the first Llama in a model answered to transformers' names.

**Fix:** All do. And [a frozen network that a gradient reaches](lora_adapts_a_frozen_teacher.md) is refused for named layers too.

**Test:** `test_transformers_names_reach_a_policy_that_comes_after_its_reference` in `tests/models/test_lora_tracing.py`.

**Cost:** Such a job must detach its reference's output.
