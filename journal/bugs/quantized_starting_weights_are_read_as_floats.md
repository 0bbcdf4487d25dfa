# Quantized starting weights were read as floats

**Found by:** a model that tested as a researcher (`researcher/quantized_starting_weights_are_read_as_floats`).

**How it showed:** Training began from an int8 checkpoint's integers, with its scales unused.

**Cause:** Any integer array was cast to float32.

**Fix:** A parameter takes no tensor of 8 bits, and a folder with a `quantization_config` is refused.

**Test:** `tests/models/test_matching.py`.

**Cost:** None.
