# A stop forgot that a spot check had differed

**Found by:** a model tester, on real processes.

**How it showed:** The third host was stalled, and the job was stopped. Nothing was voided, and `verify` and `export` passed wrong steps.

**Cause:** A difference was only a flag until its inquiry ended. In lockstep it travelled only with the step's report, so a lost host took it along in the same way.

**Fix:** The host reports it as unsettled before it asks a third. The leader logs the steps of both hosts as unproven, and voids them if the inquiry is cut short. See [the design](../unsettled-differences.md).

**Test:** `tests/cluster/protocol/fleet/test_evidence.py`, `tests/fleet/checks/test_judging.py` and `tests/cluster/test_voiding.py`: `test_the_log_has_a_difference_before_the_ranks_have_settled_it`.

**Cost:** One more log entry for a difference. After an inquiry that is cut short, the sound host is a suspect too, until a sweep has cleared it.
