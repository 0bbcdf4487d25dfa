# A run's weights were nearly all dropped if it had added a layer

**Found by:** a model that tested as a researcher (`researcher/weights_of_a_run_start_from_random`).

**How it showed:** `weights = "RUN"` with the same model started all but the added layer from random values, with a
warning.

**Cause:** That run's tensors had transformers' names, and the added ones had ours. One of our names made the reader
take all for ours. A wrapper that calls its Llama `model` hit the same, through `model.norm.weight`.

**Fix:** Each parameter is matched by itself, under either name. An added layer of a built-in model gets transformers'
names too.

**Test:** `tests/models/test_matching.py`.

**Cost:** None.
