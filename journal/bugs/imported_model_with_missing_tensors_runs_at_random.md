# An imported model with missing tensors ran at random

**Found by:** a model that tested as a researcher (`researcher/imported_model_with_missing_tensors_runs_at_random`).

**How it showed:** A Gemma whose tensors had the prefix `_orig_mod.` was scored and fine-tuned from random values.

**Cause:** Every missing key was taken for a classifier's new head, and unexpected keys were never read.

**Fix:** The model that the folder's own config describes is built without values. A tensor that it needs and the folder
lacks is refused, and so is a weight of a layer that it hasn't. What only a user's settings or a new head add is still
drawn.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
