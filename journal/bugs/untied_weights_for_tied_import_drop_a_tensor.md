# Untied weights for a tied model lost a tensor

**Found by:** a model that tested as a researcher (`researcher/untied_weights_for_tied_import_drop_a_tensor`).

**How it showed:** Of an embedding and a different head, whichever came last won, with no warning.

**Cause:** Both names were mapped to one key of a dict.

**Fix:** Two different values for one parameter are refused, for every kind of model.

**Test:** `tests/models/pytorch/test_published.py` and `tests/models/test_matching.py`.

**Cost:** Untied weights for a tied built-in model are refused too, where they got a warning.
