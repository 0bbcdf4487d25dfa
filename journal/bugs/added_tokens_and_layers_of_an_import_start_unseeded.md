# Added tokens and layers of an import were unseeded

**Found by:** a model that tested models (`models/added_tokens_and_layers_of_an_import_start_unseeded`).

**How it showed:** One config gave two digests, for Gemma 4 with more tokens and gpt-oss with one more layer.

**Cause:** Only two embeddings and missing matrices were drawn again by samebits. A table for each layer, and vectors such as sinks, kept PyTorch's draws.

**Fix:** Every parameter that grows gets the mean of its rows. While transformers loads, each vector that it draws gets samebits' numbers, in the same distribution.

**Test:** `test_what_a_key_adds_does_not_depend_on_pytorchs_seed` in `tests/models/pytorch/test_accounted_tensors.py`.
