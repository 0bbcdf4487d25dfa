# A bad host was taken for a newcomer when spot checks were turned on

**Found by:** a model tester of the fixes to stores, with `named_host_keeps_its_unchecked_stay_just_before`.

**How it showed:** A host trained wrongly with spot checks off, and was barred as soon as they were on. The run finished on its earlier wrong steps.

**Cause:** The search compares no voided step of a host that began only there, and its stay counted from its first spot checks.

**Fix:** A machine that saved that checkpoint is no newcomer. Releases up to 0.3.0 didn't record that, so their steps with no spot checks stay uncovered.

**Test:** `tests/cluster/protocol/test_search.py`: `test_a_host_that_trained_just_before_its_first_spot_checks_is_no_newcomer`.

**Cost:** None.
