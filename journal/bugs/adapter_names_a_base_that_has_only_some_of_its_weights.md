# An adapter named a base with only some of its weights

**Found by:** a model that tested the clients (`clients/adapter_names_a_base_that_has_only_some_of_its_weights`).

**How it showed:** A block came from a second published model.

**Cause:** The comparison with the base skipped every name that it didn't find.

**Fix:** With several published models, each frozen parameter must be found in the base, and be equal.

**Test:** `test_nor_one_that_has_only_some_of_its_frozen_weights` in `tests/exporting/test_as_loaded.py`.
