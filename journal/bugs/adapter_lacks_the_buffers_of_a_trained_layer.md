# An adapter lacked the buffers of a layer that it held whole

**Found by:** a model tester of PyTorch's idioms (`adapter_lacks_the_buffers_of_a_trained_layer`).

**How it showed:** PEFT ended with a `KeyError` for a `BatchNorm` in `lora.train`.

**Cause:** Only the layer's parameters were written.

**Fix:** Its other tensors are written too.

**Test:** The last of `tests/exporting/test_adapter_base.py`.

**Cost:** None.
