# An outage was taken for a hung save

**Found by:** the tester of `history`, a model, with `history/outage_trips_the_watchdog_of_a_save.py`.

**How it showed:** An outage of three watchdogs threw away 547 unsaved steps.

**Cause:** A save's timer ran on through the outage.

**Fix:** A save's wait counts only from when the store was last down. [The watchdog counts moves](../counting-moves.md).

**Test:** `test_an_outage_of_many_watchdogs_in_a_save_loses_no_step` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** none.
