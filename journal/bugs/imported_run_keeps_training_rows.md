# A run gave away eight training rows

**Found by:** a model that tested the connectors (`connectors/imported_run_keeps_training_rows`, K70).

**How it showed:** Whoever had the run or a backup could read them.

**Cause:** They were kept for an export's comparison.

**Fix:** The kept rows have random values. Only masks, positions, special tokens, ignored labels and each field's range are real. Keeping none would make every script pass its data to `export`.

**Test:** `test_the_rows_for_the_comparison_have_only_the_padding_of_real_ones` in `tests/exporting/test_as_loaded.py`.

**Cost:** Runs begun by 0.5.0 still hold real rows.
