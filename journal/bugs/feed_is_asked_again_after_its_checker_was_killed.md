# A feed was asked again after its checker had been killed

**Found by:** a model, while it moved the function out of its fork. It has no script.

**How it showed:** By reading only. A preemption ends a checker or a server that the script has started once. A reward that scores any failure as 0 then gives zeros, and that step is committed.

**Cause:** [The first fix](preemption_spoils_a_feeds_rewards.md) dropped the call that met the signal, and trusted the next.

**Fix:** No call follows a stop signal. The feed's server hangs up, and the ranks save the last step that they have finished. If that is saved already, the leader ends the generation.

**Test:** `tests/api/test_feeds_process.py`: `test_no_call_follows_a_signal_that_ends_the_scripts_checker`, and the test after it.

**Cost:** A stop drops the step that is under way, with its samples.
