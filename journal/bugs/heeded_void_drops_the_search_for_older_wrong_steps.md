# A void that an older log heeds starts no search

**Found by:** the second model tester of the stores (`heeded_void_drops_the_search_for_older_wrong_steps`).

**How it showed:** `log/` was restored after a host was named, and before the search for its older wrong steps had ended. `train` gave 0,
and those steps stayed wrong and were listed as cleared.

**Cause:** The mark's void is logged as a plain rewind, so no redo is compared with its first try.

**Fix:** **Open.** None was tried, for lack of time. The mark holds the fault, so the rewind could carry it, with this log's own steps and
checkpoints. Until then, `replay` the steps of the host that the notice names.

**Test:** `tests/store/test_catching_up.py`: `test_a_void_that_an_older_log_heeds_can_start_a_search`, an expected failure.

**Cost:** None.
