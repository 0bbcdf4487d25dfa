# An auditor's core that repeats its error accused a sound run

**Found by:** a model, which read of it in [the journal](../voiding-steps.md).

**How it showed:** With a planted error on one CPU, a plain replay, one on ranks and one in a scratch store all said that a sound
run differs.

**Cause:** One machine computed a stretch once. Many hosts computed it twice, but on the same cores.

**Fix:** A stretch that differs is computed again on each half of the machine's cores, with a core's threads in one half. One
match clears the step, since no fault gives the log's digest by chance. On many hosts the two halves must agree on a difference. A
machine with one core, or with the same fault in both halves, still needs the replay on a third machine that the message asks for.
The test of two tries wanted two that agree on the same cores to accuse the run, and now wants a third.

**Test:** `tests/audit/test_bad_core.py` and `tests/audit/test_voids.py`.

**Cost:** A stretch that differs is computed two more times up to that step, on half the cores. On many hosts it is up to four.
