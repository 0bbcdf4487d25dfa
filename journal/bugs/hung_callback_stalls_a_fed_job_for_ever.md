# A hung callback stalled a fed job for ever

**Found by:** a model, reviewing the fixes to feeds, with `hung_callback_stalls_a_fed_job_for_ever`.

**How it showed:** No watchdog fired, though another host had the function.

**Cause:** [The wait for callbacks](slow_callback_ends_a_fed_job.md) had no bound.

**Fix:** In part. It is excused for three times the watchdog's time. **Still open:** in its script no other host took over within 40 s, and a callback of seven such times costs a restart.
The long case of `test_a_callback_may_outlast_the_watchdog` is an expected failure. Not tried: no bound for a job with one script, and a leave of this host for any other.

**Test:** `tests/api/test_feeds_process.py`: `test_but_a_callback_that_hangs_is_noticed`.

**Cost:** A callback of over four such times, 40 minutes by default, restarts the ranks.
