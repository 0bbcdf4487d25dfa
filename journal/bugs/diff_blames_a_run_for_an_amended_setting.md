# `diff` failed equal runs after an amended setting

**Found by** the tester of the operator's tools, a model: `operator/diff_blames_a_run_for_an_amended_setting`.

**How it showed.** It listed `start.rows` and `start.step` as differences, though every step was equal.

**Cause.** Each amendment states the run's place in the data anew, from its own step.

**Fix.** Both places are stated from the compared step before they are compared.

**Test.** `tests/audit/test_true_reports.py`: `test_diff_passes_runs_that_state_the_same_place_from_other_steps`.

**Cost.** None.
