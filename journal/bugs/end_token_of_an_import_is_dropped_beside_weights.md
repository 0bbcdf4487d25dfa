# An import's end token was dropped beside other weights

**Found by:** a model that tested the clients (`end_token_of_an_import_is_dropped_beside_weights`).

**How it showed:** With `pretrained(..., eos_token_id=N)` and `weights=RUN`, `generate` ran past N, and the export lost it.

**Cause:** The user's keys were recorded only with the weights that `pretrained` returns.

**Fix:** A job records the special tokens that the model was given, or that differ from its folder's.

**Test:** `test_a_scripts_end_token_stays_beside_other_weights` in `tests/exporting/test_as_loaded.py`.
