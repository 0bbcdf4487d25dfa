# A failed self-test left wrong steps, if no host had passed or spot checks were off

**Found by:** a model tester of the fixes to spot checks, with `self_test_failure_without_spot_checks_voids_nothing`. Release 0.3.0 has it.

**How it showed:** A machine computed wrong steps, and then failed its self-test with spot checks off, in `reference`, or alone. The run went on from its checkpoint, and finished on wrong weights.

**Cause:** Only spot checks made the log name machines, and a failure was forgotten unless a sound host was there at the time.

**Fix:** The log's state has the machines of each recent checkpoint, and each failed test. If a host of that job passes, the machine is barred, and the search for its wrong steps now goes back without spot checks too.
Otherwise the next hosts compute its last saved steps again before they commit anything, and end with code 4 if one differs.
Voiding them unseen was ruled out: every bad install would have cost a sound checkpoint.

**Test:** `tests/cluster/protocol/test_failed_self_test.py`, `tests/cluster/test_self_test.py` and `tests/frozen/test_wrong_answer.py`.

**Cost:** New keys in the log: `workers`, `failed` and `self_tests`. After a bad install, up to 100 steps are computed again, or those since the checkpoint before. A restart begins that anew.
