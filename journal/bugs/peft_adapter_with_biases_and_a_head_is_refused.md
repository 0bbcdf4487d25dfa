# An adapter with all biases and a head was refused

**Found by:** a model that tested the connectors (`connectors/peft_adapter_with_biases_and_a_head_is_refused`).

**How it showed:** PEFT's adapter with `task_type="SEQ_CLS"` and `bias="all"` was said not to fit its base.

**Cause:** PEFT then saves the head's bias under `modules_to_save` and `original_module` too.

**Fix:** The first is the layer's own, and the second is left out.

**Test:** `tests/models/pytorch/test_own_tensors.py`.

**Cost:** none.
