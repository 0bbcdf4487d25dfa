# `recover` ignored newer whole checkpoints

**Found by:** a model, testing the `store` part, with `recover_passes_over_newer_checkpoints`.

**How it showed:** With a log of step 4 and checkpoints up to step 40, it said that all agreed.

**Cause:** It took the log's last checkpoint unless something spoke against that.

**Fix:** It takes the newest one of the log's own history that the user hasn't declined, and names any other whole one past it.

**Test:** `tests/store/test_recovery_choice.py`: `test_an_older_log_goes_on_from_the_newest_checkpoint`.

**Cost:** The steps in between have no records, which redoing them would have given.
