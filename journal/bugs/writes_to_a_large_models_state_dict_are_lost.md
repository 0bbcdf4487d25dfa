# Writes to a large model's `state_dict` were lost

**Found by:** a model that tested models (`models/writes_to_a_large_models_state_dict_are_lost`).

**How it showed:** The run began from the published values.

**Cause:** `state_dict()` and `numpy()` gave writable copies of tensors that stay in their files.

**Fix:** `state_dict()` now gives the parameters' own memory, and `numpy()` a read-only array until then.

**Test:** `test_a_write_through_the_state_dict_counts` in `tests/models/pytorch/test_lazy_tensors.py`.

**Cost:** The weights stay in memory after `state_dict()`, even if the dict is dropped.
