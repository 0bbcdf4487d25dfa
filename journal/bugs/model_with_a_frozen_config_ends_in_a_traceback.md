# A model that held a subclass of `dict` ended in a traceback

**Found by:** a model that tested models (`models/model_with_a_frozen_config_ends_in_a_traceback`).

**How it showed:** `Job` raised a `TypeError` for a read-only config, or one with a constructor of its own. No release had this.

**Cause:** To undo a trace's caches, every dict and list in the model was copied, subclasses too.

**Fix:** Only the standard containers are.

**Test:** `test_a_model_may_hold_any_subclass_of_dict` in `tests/nn/test_state.py`.

**Cost:** none.
