# `rope_theta` was ignored beside `rope_parameters`

**Found by:** a model that tested the clients (`rope_theta_is_ignored_beside_rope_parameters`).

**How it showed:** The run had the published base. 0.5.0 ended in a TypeError.

**Cause:** transformers reads its earlier keys only where the table lacks a value, and the merged table lacks none.

**Fix:** They go into the table first. A conflict refuses a new run.

**Test:** `test_rope_parameters_take_in_the_earlier_keys_beside_them` in `tests/models/pytorch/test_accounted_tensors.py`.
