# A fork of a disputed run trusted the step's author

**Found by:** a model tester of the fixes to verdicts, with the script `fork_of_a_disputed_run_trusts_the_suspected_author`.

**How it showed:** Only the machine that had found the difference was in doubt in the fork. No release had it.

**Cause:** While a dispute is open, its authors are suspects but not yet in doubt.

**Fix:** A fork doubts every suspected machine.

**Test:** `test_a_fork_of_a_disputed_run_doubts_both_sides` in `tests/audit/test_lasting_verdicts.py`.
