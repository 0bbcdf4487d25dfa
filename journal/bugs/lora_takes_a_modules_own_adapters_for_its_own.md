# A module's own adapters were taken for the run's

**Found by:** a model that tested models (`models/lora_takes_a_modules_own_adapters_for_its_own`).

**How it showed:** `state_dict` lacked its `lora_A` and `lora_B`, and had merged them with the run's scale.

**Cause:** Adapters were found by name alone.

**Fix:** They must also be read in the adapted layer itself, and have the initializers that the run gives its own.

**Test:** `tests/models/test_lora_tracing.py`.

**Cost:** none.
