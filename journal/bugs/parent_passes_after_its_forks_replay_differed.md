# A parent passed after its fork's replay had found its step wrong

**Found by:** a model tester of the fixes to verdicts, with the script `advice_after_a_differing_replay_launders_the_parents_wrong_step`.

**How it showed:** The fork was refused, but the parent verified, exported and forked again.

**Cause:** Nothing logged the difference.

**Fix:** It goes into the parent's log as a step with two results, and a live job there stops to decide it. That voids nothing by itself. A machine that the fork suspects is not heard.

**Limit:** If the fork's user may not write to the parent, only the message tells of it.

**Test:** `test_a_forks_replay_that_differs_is_a_dispute_in_the_parent` in `tests/audit/test_parents.py`, and `test_a_live_job_decides_a_dispute_that_a_forks_replay_has_logged` in `tests/cluster/protocol/test_juries.py`.
