# Keys in `text_config` changed nothing

**Found by:** a model that tested models (`models/keys_of_a_multimodal_models_text_config_are_ignored`).

**How it showed:** `text_config = { rope_theta = ... }` and a misspelt key were both accepted and ignored.

**Cause:** They were set on a finished config.

**Fix:** The user's keys go into the JSON, at every depth, and the config is built from that.

**Test:** `test_keys_reach_the_text_model` in `tests/models/pytorch/test_accounted_tensors.py`.
