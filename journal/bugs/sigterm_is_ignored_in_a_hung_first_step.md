# SIGTERM was ignored while a generation's first step hung

**Found by:** the core's tester, a model, with `sigterm_is_ignored_in_a_hung_first_step.py`.

**How it showed:** The host was still there 45 s after the signal. No step was lost.

**Cause:** A hang was measured against the generation's own steps, and it had none.

**Fix:** A first step hangs once no rank has moved for three of the run's mean steps.

The first try took any 3 s without a move for a hang, and the core's reviewer showed that it dropped a step that was only slow. That script still sees its step dropped, since its rows have become far slower than the run's whole steps were. The same holds in mid-generation.

**Tests:** `test_sigterm_in_a_first_step_that_hangs_waits_for_no_watchdog` and the one before it, in `tests/cluster/protocol/test_going_on.py`.

**Cost:** A stop can give up a first step on a machine that is over three times slower.

**Still open:** A new run has no step to compare with, so SIGTERM waits for its first one, up to the watchdog. That case of the test is an expected failure.
