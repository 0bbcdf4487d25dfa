# `fork` and `diff` hid a changed model

**Found by** the tester of the operator's tools, a model: `operator/fork_and_diff_hide_a_changed_model`.

**How it showed.** With another `train.steps` too, only that was named.

**Cause.** Any key of `[train]` was taken to explain another graph.

**Fix.** The keys that can't change a graph explain nothing. One that can, such as the batch, still stands for the graph's change, since the stored graph can't be traced again.

**Test.** `tests/audit/test_true_reports.py`: `test_a_changed_model_is_named_beside_a_changed_length`.

**Cost.** None.
