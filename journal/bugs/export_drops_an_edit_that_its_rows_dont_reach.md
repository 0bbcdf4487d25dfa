# An export dropped an edit that its rows missed

**Found by:** a model that tested models (`models/export_drops_an_edit_that_its_rows_dont_reach`).

**How it showed:** A hook on one token's embedding went out as the stock Llama (K20).

**Cause:** Values on a few rows say nothing of a branch that they don't take.

**Fix:** The capture records whether the user's code compares, clamps or looks up tokens or activations before the loss. Such a model needs `--as-class`.

**Test:** `test_a_branch_that_no_compared_row_takes_needs_the_users_word` in `tests/exporting/test_as_loaded.py`.

**Cost:** So does an exact copy of a stock model that has such a line.
