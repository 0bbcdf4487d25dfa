# An export misses a very small edit (open)

**Found by:** a model that read the documents (K20).

**How it showed:** An edit that moves the logits by under 0.1% of the largest goes out as the stock class. So does one that shows only on longer rows.

**Cause:** The comparison must allow for rounding.

**Fix:** None. SmolLM2-135M differs from transformers by up to 4e-5 through rounding alone, so a lower tolerance only moves the limit. One exact rule is to name no stock class once the user's code touches an activation. That would refuse every harmless subclass, and its user would pass `--as-class` and so lose the comparison that does catch larger edits. Edits that branch are refused by their code already.

A model that checked this names another rule, which hasn't been tried: capture the stock class too, and compare the two graphs up to the logits.

**Test:** `test_a_very_small_edit_is_no_stock_model` in `tests/models/pytorch/test_open_faults.py`.
