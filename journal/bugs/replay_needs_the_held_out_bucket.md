# A held-out bucket that was out of reach stopped a replay

**Found by:** a model tester, who stopped the server that had a run's held-out file. No release had the bug.

**How it showed:** `replay` ended with code 75 and no receipt, though the run and its training data were at hand.

**Cause:** A replay passed over held-out files that were missing or denied, but not those whose server didn't answer.

**Fix:** It passes over those too, and the receipt says `not_compared`.

**Test:** `tests/audit/test_stored_jobs_held_out.py`: `test_held_out_files_that_are_out_of_reach_are_not_compared`.

**Cost:** A short outage gives a receipt that vouches for less, and says so.
