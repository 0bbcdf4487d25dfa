# A feed couldn't terminate its checker

**Found by:** a model, testing the move of feeds into the script's process, with `feed_cannot_terminate_its_checker`.

**How it showed:** `Process.terminate()` didn't end a forked checker that was in compiled code, or had just started. The function then hung. `train_reference` had this before the move.

**Cause:** The fork inherited samebits' handler, which stepped aside only when Python ran it.

**Fix:** Every fork gets the program's own handlers back at once, with the stop signals blocked until then.

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** None.
