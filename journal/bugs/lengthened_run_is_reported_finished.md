# A lengthened run was reported as finished

**Found by** the tester of the record under faults, a model: `history/lengthened_run_is_reported_finished`.

**How it showed.** After `amend` added steps, `status --check` passed with no host at work.

**Cause.** Readers went by the last `ended` entry.

**Fix.** `RunState.is_finished` compares the saved step with the run's length, as hosts do, and `status` and `log --follow` ask it. Writing the missing entry was rejected: it would mend no stored run, and a reader can't write.

**Test.** `tests/audit/test_true_reports.py`: `test_a_lengthened_run_is_no_longer_finished`.

**Cost.** None.
