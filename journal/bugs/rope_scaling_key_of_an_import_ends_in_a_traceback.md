# `rope_scaling` ended in a TypeError

**Found by:** a model that tested models (`models/rope_scaling_key_of_an_import_ends_in_a_traceback`).

**How it showed:** It did for every folder that transformers 5 had saved.

**Cause:** The key replaced `rope_parameters`, which holds the base too.

**Fix:** The user's keys go into the JSON, at every depth, and the config is built from that. For a key of transformers 4, the rotary settings are first rewritten in that form, and must give the published ones back.

**Test:** `test_a_rotary_scaling_keeps_the_published_base` in `tests/models/pytorch/test_accounted_tensors.py`.
