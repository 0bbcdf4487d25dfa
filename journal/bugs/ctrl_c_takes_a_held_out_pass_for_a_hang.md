# Ctrl-C took a held-out pass for a hang

**Found by:** the tester of `history`, a model, with `history/ctrl_c_takes_a_held_out_pass_for_a_hang.py`.

**How it showed:** Ctrl-C in a first pass of over 4 s ended with no checkpoint.

**Cause:** The agent armed one timer, from the steps that it had seen.

**Fix:** It gives up only if its ranks have made no move for that long. [The watchdog counts moves](../counting-moves.md).

**Test:** `test_a_long_held_out_pass_follows_a_save_and_outlasts_the_watchdog_and_ctrl_c` in `tests/cluster/test_moving.py`.

**Cost:** none.
