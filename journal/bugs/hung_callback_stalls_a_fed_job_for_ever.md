# A hung callback stalled a fed job for ever

**Found by:** a model, reviewing the fixes to feeds, with `hung_callback_stalls_a_fed_job_for_ever`.

**How it showed:** No watchdog fired, though another host had the function.

**Cause:** [The wait for callbacks](slow_callback_ends_a_fed_job.md) had no bound.

**Fix:** [The leader chooses the caller](../where-a-feed-runs.md#the-leader-chooses-whom-to-ask) by what each script is doing. Past the watchdog another script takes over. With no other the job waits, shows the stall, and saves at a stop. Once a rank has waited three watchdogs, the script interrupts the callback, as it would the function, and the job saves and ends. If that has no effect, the watchdog stops excusing the wait.

**What failed:** Only excusing the wait for three watchdogs, with no takeover and no save. A longer callback then restarted the ranks, a hung one ended the job, and the same host was asked again.

**Test:** `tests/cluster/protocol/test_feed_callers.py`; `test_another_script_is_asked_while_the_callers_callback_hangs`, `test_a_callback_may_outlast_the_watchdog`, `test_a_callback_that_hangs_is_noticed`, `test_a_callback_that_hangs_is_interrupted_and_no_step_is_lost` and the next.

**Cost:** The job stands still for the watchdog's time before another script is asked.
