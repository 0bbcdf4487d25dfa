# An own model's export changed its layout if it began from weights

**Found by:** a model that tested as a researcher (`researcher/own_model_export_changes_its_layout`).

**How it showed:** A second stage's `RowLinear` weights were the other way round than the guide says.

**Cause:** Any run with its own copy of starting weights was taken for one from PyTorch.

**Fix:** Only a PyTorch module is written in its source's layout.

**Test:** `tests/models/test_matching.py`.

**Cost:** Such an export now has the model's own names, and no unused tensors.
