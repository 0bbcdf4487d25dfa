# A feed with its own handler counted a killed checker

**Found by:** a model, reviewing the fixes to feeds and data, with `feed_with_its_own_handler_counts_a_killed_checker`.

**How it showed:** A library that the function had started took over SIGTERM. A preemption then committed rewards of 0.

**Cause:** Only samebits' handler told the feed's server of a stop.

**Fix:** The rank also drops the rows if SIGTERM or SIGINT is pending for itself.

**Test:** `tests/api/test_feeds_process.py`: `test_only_a_new_process_goes_on_after_a_call_that`.

**Cost:** None. `train_reference` has no rank, so there such a handler still hides the signal, and the job doesn't stop.
