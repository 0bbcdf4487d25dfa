# An export misses a very small edit (open)

**Found by:** a model that read the documents (K20).

**How it showed:** An edit that moves the logits by under 0.1% of the largest goes out as the stock class. So does one that shows only on longer rows.

**Cause:** The comparison must allow for rounding.

**Fix:** None. Refusing all of the user's code would refuse harmless subclasses too.

**Test:** `test_a_very_small_edit_is_no_stock_model` in `tests/models/pytorch/test_open_faults.py`.
