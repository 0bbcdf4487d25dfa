# A slow feed ended its host at the first try

**Found by:** the check of the promises: H8 gives a slow function three tries.

**How it showed:** One call outlasted the watchdog, and the script ended with code 75. A function that was always too slow did so at every restart.

**Cause:** The call was interrupted as soon as its ranks were gone, and [none may follow that](interrupted_feed_is_called_again_with_stale_answers.md).

**Fix:** The call runs on through the job's three tries. If it returns, the job goes on. Only then is it interrupted, and it counts as failed.

**Test:** `test_a_call_that_outlasts_its_ranks_once_runs_to_its_end` and `test_a_function_that_hangs_is_called_again_in_a_new_process`.

**Cost:** A hang of the only script takes three watchdogs to end the job, with code 1.
