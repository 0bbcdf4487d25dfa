# A job that died with a borrower of its lease was shown as training

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** `status` said "training" for over a minute, and not for one time-out.

**Cause:** A borrowed lease had no time, so `status` judged by the log, as it does for `reference`.

**Fix:** It carries the job's activity and time-out, with the borrower's time.

**Test:** `tests/audit/test_prune.py`.

**Cost:** None.
