# A replay passed a step that one half of its cores got otherwise

**Found by:** a model tester of verdicts, with the script `replay_acquits_a_wrong_step_that_one_half_repeats`.

**How it showed:** The first try differed, the bad half repeated the run's error, and the receipt said `equal`.

**Cause:** The first try that matched the log won.

**Fix:** Both halves are tried, on hosts too. If they disagree, the result is `undecided`, with code 2, and the receipt doesn't vouch for that step.

**Test:** `test_it_neither_accuses_a_run_nor_passes_it` in `tests/audit/test_bad_core.py`.

**Cost:** An auditor with one bad core can no longer pass a sound run. The two cases look alike.
