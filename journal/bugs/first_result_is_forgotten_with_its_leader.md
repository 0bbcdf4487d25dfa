# A first result was forgotten with its leader

**Found by:** a model developer, by reading the last fixes to evidence. It was shown only in the simulator.

**How it showed:** The leader was lost just after a step was not finite, a load had missed its digest, or a recheck had differed. The next try passed, no machine was put in doubt, and in the first two cases `verify` passed wrong steps.

**Cause:** Only the leader of that generation logged a step that was not finite. A missed load was in its memory alone. A recheck's ruling waited for a roll call, and sometimes for sweeps of spot checks.

**Fix:** Any leader logs a step that its hosts report as not finite, or disputes it if it was finite before. The log keeps a missed load. A recheck's difference is logged at once. A fleet's hosts keep what only their leader has seen, until the next generation. [The journal](../unsettled-differences.md#results-that-only-matter-beside-a-second-one) has the options.

**Test:** `tests/cluster/protocol/test_lost_evidence.py`, of whose 29 cases 18 failed before, three tests that had been expected to fail, and two in `tests/cluster/protocol/fleet` whose leader can't write.

**Cost:** One log entry for each missed load. A step with no difference has none.
