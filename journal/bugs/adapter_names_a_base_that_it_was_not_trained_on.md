# An adapter named a base that it wasn't trained on

**Found by:** a model that tested the connectors (`connectors/adapter_names_a_base_that_it_was_not_trained_on`).

**How it showed:** PEFT was off by 2.8 after other weights were saved in the base's folder. It also differed for an imported
model with a changed setting that went on from an adapter.

**Cause:** Weights were compared only for a fork, and settings only among the keys of the adapter's base.

**Fix:** A base in a folder is compared with the run's frozen weights, unless it can no longer be read. For an imported model
that is by equal names, with or without the head's prefix. A setting that transformers turns off, and a given `pad_token_id`,
don't count as changes (`models/adapters_lose_a_right_base_and_keep_a_wrong_one`). Its plain settings are compared with the
base's `config.json`.

**Test:** `tests/exporting/test_other_base.py`.

**Cost:** The export of an adapter reads a base that is in a folder, and holds all of an imported one in memory.
