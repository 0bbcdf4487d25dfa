# A published model whose header isn't padded crashed the check

**Found by:** a model that tested models (`models/published_model_with_an_odd_header_crashes`).

**How it showed:** A classifier of `roberta-base` or `distilgpt2` ended `train` with "array 2 is not aligned".

**Cause:** transformers maps the safetensors file, so its weights lay at odd addresses, and the check passed them to the kernels.

**Fix:** The check copies a weight that isn't aligned.

**Test:** the last of `tests/models/pytorch/test_own_tensors.py`.

**Cost:** The check holds such weights once more.
