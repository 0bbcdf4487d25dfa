# `status` showed all of a `reference`'s time as lost

**Found by:** a model, while it tried the heartbeat on a real run.

**How it showed:** "time kept 0.0%", and "100.0% waiting or stalled", for a run that had trained without a break.

**Cause:** `reference` records no times with its steps, and `status` added the time since the last step to nothing.

**Fix:** It shows no shares if the last step has no times.

**Test:** `tests/audit/test_status.py`: `test_steps_that_record_no_times_are_not_shown_as_time_lost`.

**Cost:** None.
