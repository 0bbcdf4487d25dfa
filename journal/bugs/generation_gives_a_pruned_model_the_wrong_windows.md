# A pruned model generated with other windows

**Found by:** a model that tested models (`models/generation_gives_a_pruned_model_the_wrong_windows`).

**How it showed:** It showed only past the training rows.

**Cause:** A window that the rows don't reach was guessed from the layer's own settings, and transformers goes by its place.

**Fix:** If the two disagree for any layer, the model keeps to the length of its rows.

**Test:** `test_so_may_a_dropped_layer` in `tests/inference/test_lengths.py`.

**Cost:** A run from 0.5.0 has no record of this.
