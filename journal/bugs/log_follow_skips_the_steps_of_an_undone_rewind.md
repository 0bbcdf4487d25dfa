# `log --follow` skipped the steps of an undone rewind

**Found by:** the tester of the operator's tools, a model, with `log_follow_skips_the_steps_of_an_undone_rewind`.

**How it showed:** It showed steps 1 to 3, and then 9 on.

**Cause:** It ignored the records in a recovery's entry.

**Fix:** It shows them.

**Test:** `tests/store/test_undone_rewinds.py`: `test_a_follower_of_the_log_is_shown_the_steps_that_come_back`.

**Cost:** None.
