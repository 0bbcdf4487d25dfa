# A script whose source had trained on accused the run

**Found by:** a model tester of the audits, as a lead with no script.

**How it showed:** `replay --script` gave code 4 for an unedited script with `weights=RUN`.

**Cause:** A script reads its source again, and so got later weights.

**Fix:** If only the weights differ, and they come from the recorded source, the job is refused with that reason.

**Test:** `tests/audit/test_brought.py`: `test_a_script_whose_source_has_trained_on_accuses_no_run`.

**Cost:** None.
