# LoRA trained a frozen teacher

**Found by:** a model that tested the fixes to weights, with no script. Another found the first fix's fault
(`models/frozen_tower_gets_no_adapters`).

**How it showed:** In a distillation, the default put adapters on the teacher too, which then moved towards its student.

**Cause:** The default takes every hidden linear layer.

**Fix:** A new run is refused if it would train adapters both in a wholly frozen network and in one that
trains. Leaving the frozen one out was tried first, and silently dropped a tower that was meant to adapt: the two have
the same graph. If both networks are frozen, both adapt, as in PEFT.

**Test:** `test_a_frozen_network_that_a_gradient_reaches_must_be_detached_or_named` in
`tests/models/test_lora_tracing.py`.

**Cost:** Such a job must detach its teacher, or leave a second tower unfrozen.
