# `report` dropped a receipt's difference

**Found by:** a model tester of verdicts, with the script `report_drops_a_receipts_difference_after_an_undone_rewind`.

**How it showed:** After a rewind was undone, it gave 0 for the same wrong weights.

**Cause:** A step with no record counted as replaced.

**Fix:** Undoing a rewind now brings the records back. A step that still has none counts as unchanged if a later digest is.

**Test:** `test_a_receipt_disputes_the_run_after_a_rewind_is_undone` in `tests/audit/test_lasting_verdicts.py`.
