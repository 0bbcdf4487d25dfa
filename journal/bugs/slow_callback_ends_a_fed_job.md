# A slow callback ended a fed job

**Found by:** a model, reviewing the fixes to feeds and data, with `slow_callback_ends_a_fed_job`.

**How it showed:** An `on_step` that outlasted the watchdog restarted the ranks, and three times that ended the job.

**Cause:** Callbacks and the function share a thread, so the ranks waited for rows and seemed stuck.

**Fix:** The watchdog doesn't count that wait.

**Test:** `tests/api/test_feeds_process.py`: `test_a_callback_may_outlast_the_watchdog`.

**Cost:** The job waits for the callback, [unless another script can take over](hung_callback_stalls_a_fed_job_for_ever.md).
