# A slow last save ended the job with nothing saved

**Found by:** the tester of `cluster`, a model, with `cluster/slow_but_steady_save_ends_the_job_with_nothing_saved.py`.

**How it showed:** It was thrown away three times, and the code was 1.

**Cause:** Ranks that had only a save left counted as stuck.

**Fix:** Each written shard is a move, and ranks with an open upload are not stuck. Three watchdogs with no shard are the store's failure, with code 75. [The watchdog counts moves](../counting-moves.md).

**Test:** `test_a_slow_last_save_is_waited_for_and_at_last_blamed_on_the_store` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** A save that hangs on most hosts is noticed after three watchdogs, where it could be one.
