# Held-out rows were trained on through a repeated file

**Found by** the tester of public reports and data, a model: `reports/held_out_rows_trained_through_a_repeated_file`.

**How it showed.** With `held_out = N`, a second source or pattern that reached the last file trained on those rows.

**Cause.** Only held-out files were compared with the training data, and never rows.

**Fix.** Every dataset says which ranges of which files its rows predict, and `data/apart.py` refuses a new run or an amendment whose ranges meet. Refusing every repeated file was rejected, since one may be repeated to weigh it. A stored run goes on as it was.

**Test.** `tests/audit/test_held_out_apart.py`: `test_rows_are_never_held_out_and_trained_on`.

**Cost.** None.
