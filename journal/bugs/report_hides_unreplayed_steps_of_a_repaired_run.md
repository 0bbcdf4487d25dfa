# `report` left out the steps that a repaired log has no record of

**Found by:** the model tester of the operator's tools (`operator/report_hides_unreplayed_steps_of_a_repaired_run`).

**How it showed:** After an older log was brought forward, receipts for the steps on both sides of the gap gave "Steps that no receipt
covers: none". The steps that no spot check had cleared lacked the gap too.

**Cause:** Both lists were made from the records, and not from the run's range of steps.

**Fix:** They go by the range, and `verify` has a note of the gap. No receipt covers such a step, since there is no digest to compare it
with.

**Test:** `tests/store/test_mixed_copies.py`: `test_a_report_lists_the_steps_that_an_older_log_has_no_record_of`.

**Cost:** A range that ends in such a step has an empty `digest`.
