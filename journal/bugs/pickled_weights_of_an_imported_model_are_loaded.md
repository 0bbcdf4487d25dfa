# An imported model's pickled weights were loaded

**Found by:** a model that tested the connectors (`connectors/pickled_weights_of_an_imported_model_are_loaded`).

**How it showed:** An index that named `pytorch_model.bin` got it unpickled. So did `transformers_weights` in the
config.

**Cause:** `use_safetensors=True` only picks the index, and our own check of the files was skipped.

**Fix:** Both loaders list and check the files first, and transformers sees only those.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
