# Long texts followed `layer_types` that the model ignores

**Found by:** a model that tested the clients (`long_texts_follow_layer_types_that_the_model_ignores`).

**How it showed:** Past its rows, a Phi-3 with that key got other scores than its export. 0.5.0 refused such texts.

**Cause:** A window that the rows don't reach is read from the config, and that key was trusted for every family.

**Fix:** If the config's class doesn't declare it, the windows count as unclear, and the model keeps to its rows. So no stored graph changes.

**Test:** `test_so_may_layer_types_that_the_class_ignores` in `tests/inference/test_lengths.py`.
