# The watchdog ended every load of a long chain

**Found by:** the tester of `cluster`, a model, with `cluster/watchdog_ends_every_load_of_a_long_chain.py`.

**How it showed:** A saved step couldn't be resumed by the same line.

**Cause:** Ranks reported nothing until they had loaded.

**Fix:** [The watchdog counts moves](../counting-moves.md).

**Test:** `test_a_load_that_moves_outlasts_the_watchdog` in `tests/cluster/test_moving.py`.

**Cost:** none.
