# Under LoRA, a gradient flowed through `no_grad`

**Found by:** a model that tested models (`models/lora_trains_through_no_grad_of_a_frozen_model`).

**How it showed:** A model that was frozen first trained differently from one that wasn't.

**Cause:** A trace records a `detach` only where something learns, and adapters come later.

**Fix:** The model is traced again as if the weights that get an adapter trained, which also covers whatever else a
trace decides by what learns. A capture follows what comes from frozen parameters. The first fix set `requires_grad`,
and [the module could see that](lora_thaws_what_the_module_froze.md).

**Test:** `tests/models/test_lora_tracing.py`.

**Cost:** A frozen model is traced once more.
