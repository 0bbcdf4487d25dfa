# A preemption spoiled a feed's rewards

**Found by:** a model, testing the `researcher` part, with `researcher/preemption_spoils_a_feeds_rewards`.

**How it showed:** A step was committed with rewards of 0.

**Cause:** A blocked mask was to shield the checker, but shells clear it, and the reference had none.

**Fix:** A stop signal ends the feeder with its children, and a fresh one is asked again. The reference drops the rows
and saves the step before. A scheduler that signals the checker long before the feeder could still spoil a call.

**Test:** `tests/api/test_feeds_process.py`: `test_a_signal_that_kills_the_checker_spoils_no_reward`.

**Cost:** One more call of the function within the grace period.
