# A fork transposed a square weight whose split had changed

**Found by** the tester of the operator's tools, a model: `operator/fork_transposes_a_layer_whose_split_changed`.

**How it showed.** With a row layer made a column layer, the fork was accepted, and its loss went from 0.01 to 1.83.

**Cause.** A row layer's weight is stored as [inputs, outputs], and only stored shapes were compared.

**Fix.** `Graph.by_inputs` names such weights, and a fork in which they differ is refused, as one with another split always was. A new run from the parent's weights can have any split.

**Test.** `tests/audit/test_true_reports.py`: `test_a_fork_never_turns_a_square_weight`.

**Cost.** None.
