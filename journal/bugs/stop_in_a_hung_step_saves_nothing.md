# A stop in a step that hung saved nothing

**Found by:** the guide to clusters, which stated it. It is the first half of K49, and has no script.

**How it showed:** SIGTERM waited for the watchdog, and the steps since the last checkpoint were redone.

**Cause:** Ranks agreed on a save only with a step's totals, which a hung step never reaches.

**Fix:** The state is whole until the update, so the leader names the last whole step, and another thread of each rank saves it. A rank that has got on saves nothing, and the stop's own save follows as usual. With saved sums it is a full save too, and no increment may follow it. Ending the increment there was dropped: if only some ranks did so, the next one would lack steps. My first version let that save count as a move, so Ctrl-C waited 7.5 s and not 4.

A tester of the fix showed that held-out data hangs after the update, when the step can be neither committed nor undone (`stop_in_a_hung_held_out_pass_saves_nothing.py`). So ranks now read one row of each held-out set before that step.

**Test:** `test_sigterm_in_a_step_that_hangs_saves_the_steps_before` and the next two in `tests/cluster/test_hangs.py`, and one of that name in `tests/cluster/protocol/test_going_on.py`.

**Cost:** A thread in each rank. A stop in a step that is only slow may make one more full save. Nothing can be saved if a hang begins in the update or within a short held-out pass, or while a native call holds Python's lock.

**What stays open, and why:** An update writes over the state in place, so in its middle neither step's state exists. Only a second copy could be saved. A call that holds Python's lock stops the rescuing thread too. Another process could save for it, but would need the rank's checks and its part of the writer, and we didn't try that. `tests/cluster/test_open_limits.py` has an expected failure for each.
