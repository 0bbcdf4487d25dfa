# Undoing a rewind proved a disputed run

**Found by:** a model tester of verdicts, with the script `undoing_a_rewind_proves_a_disputed_run`.

**How it showed:** After `rewind` and `recover --step`, `export` passed the wrong step.

**Cause:** `recover` adopted a state from before the dispute.

**Fix:** The adopted state gets the log's doubts and suspicions. Each machine that was suspected since the save is suspected for the steps that come back.

**Test:** `test_undoing_a_rewind_proves_nothing` in `tests/audit/test_lasting_verdicts.py`.

**Cost:** A machine that was readmitted meanwhile may be in doubt again.
