# `status` had no word for unproven

**Found by:** a model tester of verdicts, with the script `status_says_nothing_of_an_unproven_run`.

**How it showed:** `--check` gave 0 on a fork of voided weights.

**Cause:** It never asked.

**Fix:** It gives the readers' verdict, as `unproven` and `unknown`.

**Test:** `is_refused` in `tests/audit/test_lasting_verdicts.py`.

**Cost:** `status` of a fork reads its parent's log.
