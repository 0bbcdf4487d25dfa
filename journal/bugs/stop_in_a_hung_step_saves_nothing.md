# A stop in a step that hangs saves nothing

**Found by:** the guide to clusters, which stated it. It is the first half of K49, and has no script.

**How it showed:** SIGTERM waits for the watchdog, and the steps since the last checkpoint are redone.

**Cause:** Ranks agree on a save with a step's totals, which a hung step never reaches.

**Fix:** **None yet.** I first held it to be unfixable. A tester of the fixes pointed out that the state is whole until the update, so another thread of each rank could save it. That was not tried.

**Test:** An expected failure, `test_sigterm_in_a_step_that_hangs_saves_the_steps_before` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** none.
