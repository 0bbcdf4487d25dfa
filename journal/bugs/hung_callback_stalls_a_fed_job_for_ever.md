# A hung callback stalled a fed job for ever

**Found by:** a model, reviewing the fixes to feeds, with `hung_callback_stalls_a_fed_job_for_ever`.

**How it showed:** No watchdog fired, though another host had the function.

**Cause:** [The wait for callbacks](slow_callback_ends_a_fed_job.md) had no bound.

**Fix:** It is excused for three times the watchdog's time.

**Test:** `tests/api/test_feeds_process.py`: `test_but_a_callback_that_hangs_is_noticed`.

**Cost:** A callback of over four such times, 40 minutes by default, restarts the ranks.
