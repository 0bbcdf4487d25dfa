# The built-in Llama ignores an `attention_mask`

**Open.**

**Found by:** a model that tested the fixes to inference (`models/built_in_llama_ignores_an_attention_mask`).

**How it showed:** On rows padded on the left, its loss was 5.3166 for 5.2927, with no message.

**Cause:** It reads no such field, and a field that a model does not read is dropped.

**Fix:** None was tried.

**Test:** one of the last three of `tests/inference/test_other_losses.py`, which are expected to fail.

**Cost:** none.
