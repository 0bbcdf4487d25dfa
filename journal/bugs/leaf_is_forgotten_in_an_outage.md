# A leaf with two results was forgotten if the job ended during an outage

**Found by:** a model tester, on real processes.

**How it showed:** Two hosts had different results for a leaf while the log could not be written. The job was killed, and `verify` passed its wrong steps in each of three runs.

**Cause:** Only the leader's memory had that evidence.

**Fix:** The leader's machine keeps it on disk until the log has it, as hosts keep their findings.

**Test:** `test_the_leaders_machine_keeps_a_leaf_with_two_results_until_the_log_has_it` in `tests/cluster/protocol/fleet/test_evidence.py`.

**Cost:** One small local file for each such leaf.
