# `verify --export` called a live run damaged

**Found by** the tester of a researcher's work, a model: `researcher/verify_export_calls_a_live_run_damaged`.

**How it showed.** A checkpoint that the job retired during the check gave code 3.

**Cause.** It was read without asking the log again.

**Fix.** It is read through `read_whole`, so the export is unchecked.

**Test.** `tests/audit/test_true_reports.py`: `test_an_export_whose_checkpoint_goes_while_it_is_checked_is_unchecked`.

**Cost.** None.
