# A three-way split hid what was trained on

**Found by** the model tester of connectors: `connectors/three_way_split_hides_what_was_trained_on`.

**How it showed.** After `hold_out` was called twice, a fork could hold out trained rows, or repeat rows.

**Cause.** A run recorded the dataset behind only one split.

**Fix.** It records the one behind them all. A run of an earlier release lacks that record.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_fork_knows_the_trained_rows_of_a_three_way_split`.

**Cost.** None.
