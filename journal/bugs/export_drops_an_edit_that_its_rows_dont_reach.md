# An export dropped an edit that its rows missed

**Found by:** a model that tested models (`models/export_drops_an_edit_that_its_rows_dont_reach`).

**How it showed:** A hook on one token's embedding went out as the stock Llama (K20).

**Cause:** Values on a few rows say nothing of a branch that they don't take.

**First fix:** The capture recorded whether the user's code compares, clamps or looks up tokens or activations. Code that only made positions was left to the rows, which missed a rare separator.

**Fix:** [The graphs must be equal](../export-comparison.md#equal-graphs-after-all) up to the logits.

**Test:** `test_a_branch_that_no_compared_row_takes_needs_the_users_word` in `tests/interop/export/test_as_loaded.py`.

**Cost:** A wrapper that makes its own mask or positions needs `--as-class`, even if that is harmless.
