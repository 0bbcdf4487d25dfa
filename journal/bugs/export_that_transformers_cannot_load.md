# transformers couldn't load an export whose width is no multiple of its heads

**Found by:** a model that tested as a researcher (`researcher/export_that_transformers_cannot_load`).

**How it showed:** `from_pretrained` rejected the config.

**Cause:** Its Llama demands that multiple, though it takes a `head_dim`.

**Fix:** Such a model is written as a `mistral`, or with biases as a `smollm3`.

**Test:** `tests/exporting/test_configs.py`.

**Cost:** None.
