# A finished run was reported as down for ever

**Found by** the tester of the record under faults, a model: `history/finished_run_is_reported_down_for_ever`.

**How it showed.** After a kill just past the last save, `status` said to start the hosts, which had nothing to do, and `log --follow` never ended.

**Cause.** Readers went by an `ended` entry that nobody would write.

**Fix.** `RunState.is_finished` compares the saved step with the run's length, as hosts do, and `status` and `log --follow` ask it. Writing the missing entry was rejected: it would mend no stored run, and a reader can't write.

**Test.** `tests/audit/test_true_reports.py`: `test_a_run_is_finished_once_its_last_step_is_saved`.

**Cost.** None.
