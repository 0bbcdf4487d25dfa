# `predict` dropped the axis of rows of one token

**Found by** a second model tester of the fixes to data: `predict_drops_the_axis_of_rows_of_one_token`.

**How it showed.** A published model that transformers loads gave `[rows, vocab]`.

**Cause.** A capture leaves out axes of length 1.

**Fix.** Its logits get that axis back.

**Test.** `tests/inference/test_published_import.py`.

**Cost.** None.
