# `tie_word_embeddings` tied nothing in an import

**Found by:** a model that tested models (`models/import_ignores_the_key_that_ties_its_embeddings`).

**How it showed:** Two matrices trained apart, and the export called them tied.

**Cause:** transformers declines to tie tensors that differ.

**Fix:** The key is refused unless `ignore` drops the output layer. An export with an output layer of its own never says that it is tied.

**Test:** `test_tying_an_output_layer_that_differs_needs_the_word_to_drop_it` in `tests/models/pytorch/test_accounted_tensors.py`.
