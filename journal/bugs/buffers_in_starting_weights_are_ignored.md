# Buffers in starting weights were ignored

**Found by:** a model that tested model code (`models/buffers_in_starting_weights_are_ignored`).

**How it showed:** A frozen BatchNorm trained with the statistics of the module that was just built, and `state_dict`
returned the checkpoint's.

**Cause:** The capture made constants of the module's own buffers, before the weights were looked at.

**Fix:** The module is captured and checked with the buffers that `load_state_dict` would give it, and gets its own back
afterwards. Stored runs keep their constants.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
