# A repaired finished run stayed "rewound"

**Found by** the tester of the operator's tools, a model: `operator/repaired_finished_run_is_never_finished_again`.

**How it showed.** After `rewind --skip-damaged`, `status --check` gave 75 for ever.

**Cause.** A rewind clears the `ended` entry, and nobody writes it again.

**Fix.** That of [finished_run_is_reported_down_for_ever](finished_run_is_reported_down_for_ever.md).

**Test.** `tests/audit/test_true_reports.py`: `test_a_run_is_finished_once_its_last_step_is_saved`.

**Cost.** None.
