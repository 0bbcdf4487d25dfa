# Under LoRA, a gradient flowed through `no_grad`

**Found by:** a model that tested models (`models/lora_trains_through_no_grad_of_a_frozen_model`).

**How it showed:** A model that was frozen first trained differently from one that wasn't.

**Cause:** A trace records a `detach` only where something learns, and adapters come later.

**Fix:** For LoRA, a model is traced with every parameter thawed. That also covers whatever else a trace decides by what
learns.

**Test:** `tests/models/test_lora_tracing.py`.

**Cost:** The check of a frozen import now compares every gradient, as it does for any other.
