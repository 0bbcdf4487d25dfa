# `inspect` misscaled a weighted loss's gradients

**Found by** the tester of the operator's tools, a model: `operator/inspect_misscales_gradients_of_a_weighted_loss`.

**How it showed.** They were PyTorch's times the mean weight.

**Cause.** `gradient` divided by the count of targets, and the step by the sum of the weights.

**Fix.** Every gradient of an inspection has the step's divisor.

**Test.** `tests/audit/test_true_reports.py`: `test_inspect_gives_the_gradient_of_a_weighted_mean`.

**Cost.** None.
