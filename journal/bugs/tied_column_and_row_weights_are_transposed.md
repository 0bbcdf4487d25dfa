# A weight that a column and a row layer share was transposed

**Found by:** a model that tested model code (`models/tied_column_and_row_weights_are_transposed`).

**How it showed:** A tied autoencoder began from, and gave back, the transpose of `encode.weight`.

**Cause:** A weight was transposed if any `RowLinear` held it, whichever layer gave it its name.

**Fix:** The layer that names a tensor decides its layout. An earlier release's export is read by that release's rule.

**Test:** `tests/models/test_matching.py`.

**Cost:** None.
