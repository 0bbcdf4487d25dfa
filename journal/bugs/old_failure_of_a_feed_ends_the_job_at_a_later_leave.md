# An old failure of a feed ended the job at a later leave

**Found by:** a model, reviewing the fixes to feeds, with `old_failure_of_a_feed_ends_the_job_at_a_later_leave`.

**How it showed:** A preemption at step 26 ended the job with the traceback of step 10.

**Cause:** A process whose call had failed repeated that error for every step.

**Fix:** Such a host is asked only if no other can be, and for a later step it answers `Unavailable`.

**Test:** `tests/api/test_feeds_process.py`: `test_a_host_whose_function_failed_is_unavailable_for_a_later_step`.

**Cost:** None.
