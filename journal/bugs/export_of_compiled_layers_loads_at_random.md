# Compiled layers had no export

**Found by:** a model that tested models (`models/export_of_compiled_layers_loads_at_random`).

**How it showed:** It was refused, and with `--as-class` those layers loaded at random.

**Cause:** `_orig_mod.` was removed only at the start of a name.

**Fix:** It is removed anywhere.

**Test:** `test_layers_that_were_compiled_one_by_one` in `tests/exporting/test_as_loaded.py`.
