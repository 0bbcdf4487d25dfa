# A wrong total, or a leaf with two results, was forgotten with its leader

**Found by:** a model tester, on real processes.

**How it showed:** The leader was lost between the halt and the end of its roll call. The wrong machine trained on, and `verify` passed its steps.

**Cause:** Both were logged only in the review of a generation that this leader had followed. The halt had by then destroyed both results of the leaf.

**Fix:** Every leader logs a wrong total as soon as a pong has it, and keeps it in case its host is lost first. The owner's machine keeps it on disk too. A leaf with two results is logged before the fleet halts, and a redone or rechecked step that differs waits for no roll call.

**Test:** `tests/cluster/protocol/fleet/test_evidence.py`: a change of leader and a stop at ten moments.

**Cost:** If a sender spoils several owners' totals, each of those owners is now in doubt, where one was.
