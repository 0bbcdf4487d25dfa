# An adapter lacked its router's bias

**Found by:** a model that tested models (`models/adapter_of_a_run_with_bias_rate_cannot_be_loaded`).

**How it showed:** PEFT couldn't load it.

**Cause:** A layer's tensors were found by the endings `.weight` and `.bias`.

**Fix:** A layer that is held whole has all of its tensors.

**Test:** `test_an_adapter_has_the_bias_of_a_router_that_trained` in `tests/exporting/test_as_loaded.py`.
