# `diff` passed a fork with other weights

**Found by** the tester of the operator's tools, a model: `operator/diff_passes_a_fork_with_other_weights`.

**How it showed.** Two runs that both kept step 20, with every tensor different, had "no step in common", and code 0.

**Cause.** A fork has no record of its origin's step.

**Fix.** The origin's digest counts as that step's.

**Test.** `tests/audit/test_true_reports.py`: `test_diff_compares_a_forks_origin`.

**Cost.** None.
