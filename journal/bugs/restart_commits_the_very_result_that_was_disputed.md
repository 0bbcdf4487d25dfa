# A restarted machine committed the very result that was disputed

**Found by:** a model tester of the fixes to verdicts, with the script `restart_commits_the_very_result_that_was_disputed`.

**How it showed:** It rechecked 24 older steps of another machine, which ended its doubt, and then trained the disputed step alone.

**Cause:** Any 20 right steps ended a doubt.

**Fix:** No doubt ends before the run has passed its step.

**Test:** `test_a_machine_that_rechecks_older_steps_still_may_not_train_the_disputed_one_alone` in `tests/audit/test_lasting_verdicts.py`.
