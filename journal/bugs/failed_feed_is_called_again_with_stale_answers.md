# A failed feed was called again, with stale answers

**Found by:** a model, reviewing the fixes to feeds and data, with `failed_feed_is_called_again_with_stale_answers`.

**How it showed:** A judge's socket timed out under `train` with two hosts. The second try read the late answer, and all later rewards were shifted.

**Cause:** Both hosts ask one process.

**Fix:** No call follows one that didn't return. The server repeats its error.

**Test:** `tests/api/test_feeds_process.py`: `test_only_a_new_process_goes_on_after_a_call_that`.

**Cost:** Under `train`, a passing error in the function ends the job.
