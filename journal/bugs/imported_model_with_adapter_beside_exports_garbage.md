# An imported model with an adapter beside it exported garbage

**Found by:** a model that tested as a researcher (`researcher/imported_model_with_adapter_beside_exports_garbage`).

**How it showed:** The export had names like `q_proj.base_layer.weight`, and loaded with random layers.

**Cause:** transformers injected the adapter. Only the loader of built-in models had the guard.

**Fix:** transformers gets a folder with only the config and the model's safetensors files, and both loaders share the
guard. Naming the folder in `weights` now starts from both.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
