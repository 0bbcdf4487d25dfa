# `readmit` proved steps that were trained in doubt

**Found by:** a model tester of verdicts, with the script `readmit_proves_the_steps_that_a_machine_spoiled`.

**How it showed:** `export` refused a wrong step 12, and passed it after `readmit`.

**Cause:** Those steps were worked out from the doubts that remained.

**Fix:** Every entry that can end a doubt first stores its steps.

**Test:** `test_a_readmit_proves_no_step_that_was_trained_in_doubt` in `tests/audit/test_lasting_verdicts.py`.
