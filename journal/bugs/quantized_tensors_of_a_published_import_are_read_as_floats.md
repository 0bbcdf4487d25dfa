# Quantized tensors trained as raw numbers

**Found by:** a model that tested models (`models/quantized_tensors_of_a_published_import_are_read_as_floats`).

**How it showed:** A folder with int8 or float8 matrices, and no `quantization_config`, was accepted.

**Cause:** Only that key was checked.

**Fix:** The types in the files' headers are checked.

**Test:** `test_quantized_tensors_are_refused_whatever_the_config_says` in `tests/models/pytorch/test_accounted_tensors.py`.
