# Some keys of `pretrained` didn't replace those of an imported config

**Found by:** a model that tested the connectors (`connectors/pretrained_keys_do_not_replace_those_of_the_config`).

**How it showed:** `sliding_window_pattern` was ignored, `rope_scaling` gave a `TypeError`, and `rope_theta` was "no
setting".

**Cause:** transformers sets such keys on a finished config, after it has derived other settings from the file's values.

**Fix:** Keys that the file has are replaced before the config is built. If transformers rejects that, as for fewer layers
than the file lists types for, they are set afterwards, as before.

**Test:** `tests/models/pytorch/test_replaced_keys.py`.

**Cost:** A stored run whose key was ignored resumes with no config, or with `stored_job`.
