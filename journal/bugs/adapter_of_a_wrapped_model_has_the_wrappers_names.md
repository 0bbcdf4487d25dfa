# An adapter had its wrapper's names

**Found by:** a model that tested models (`models/adapter_of_a_wrapped_model_has_the_wrappers_names`).

**How it showed:** PEFT found no layer.

**Cause:** Only the merged export removed the prefix.

**Fix:** The adapter takes its names from the merged export's model, which is now compared for wrappers too.

**Test:** `test_an_adapter_has_no_names_of_a_wrapper` in `tests/exporting/test_as_loaded.py`.
