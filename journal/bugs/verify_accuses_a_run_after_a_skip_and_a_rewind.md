# `verify` accused a run after a skip and a rewind

**Found by** the tester of the operator's tools, a model: `operator/verify_accuses_a_run_after_a_skip_and_a_rewind`.

**How it showed.** Steps of a lost entry were redone, voided and amended, and `verify` found two digests for them. They also stayed missing from `log`.

**Cause.** Two readers assumed that steps first appear in rising order.

**Fix.** Both keep steps by number, and void them with one function.

**Test.** `tests/audit/test_true_reports.py`: `test_steps_that_were_lost_and_redone_count_and_can_be_voided`.

**Cost.** None.
