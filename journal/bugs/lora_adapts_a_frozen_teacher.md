# LoRA trained a frozen teacher

**Found by:** a model that tested the fixes to weights, with no script.

**How it showed:** In a distillation, the default put adapters on the teacher too, which then moved towards its student.

**Cause:** The default took every hidden linear layer.

**Fix:** It leaves out a network that is wholly frozen and shares no parameter with one whose output depends on a
trainable parameter. If both are frozen nothing tells them apart, and `lora.layers` or a `detach` must.

**Test:** `test_a_frozen_teacher_gets_no_adapters_by_default` in `tests/models/test_lora_tracing.py`.

**Cost:** none.
