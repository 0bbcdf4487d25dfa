# SIGTERM was ignored while a generation's first step hung

**Found by:** the core's tester, a model, with `sigterm_is_ignored_in_a_hung_first_step.py`.

**How it showed:** The host was still there 45 s after the signal. No step was lost.

**Cause:** A hang was measured against the generation's own steps, and it had none.

**Two fixes failed, and were undone.** The first took any 3 s without a move for a hang, and a tester showed that it dropped a step that was only slow.
The second waited for three of the run's mean steps. It still dropped that step, whose rows had become slower. Another tester showed that it dropped a fork's sound first step too, since the mean counted the parent's steps.

Both broke the promise that a stop loses no step, and a job that is always stopped in its first step would never get on. The bug itself only costs time, up to the watchdog.

**Fixed for a stated notice:** With `cluster.notice`, the step is given up once no rank has moved for the whole notice, counted from the signal. The host would have been killed by then, so no step is dropped that could have been saved. A bound at 80% would drop some. Ctrl-C has no notice, and is left as it was. Without a notice nothing tells a hang from a slow step, and that stays open.

**Tests:** `test_sigterm_in_a_first_step_that_hangs_waits_for_no_watchdog` in `tests/cluster/protocol/test_going_on.py`, an expected failure without a notice. The test before it guards a slow step.
