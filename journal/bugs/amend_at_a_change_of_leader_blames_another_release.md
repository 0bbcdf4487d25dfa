# `amend` at a change of leader blamed another release

**Found by:** a model tester of the cluster under faults (`amend_at_a_change_of_leader_blames_another_release`). No release had it.

**How it showed:** A host of the same release took the lease while the command looked at it, and the command gave code 2.

**Cause:** A released lease has the default protocol. The command compared that one's, and then saw the new leader renew.

**Fix:** It compares the protocol of the lease that is being renewed.

**Test:** `tests/audit/test_interject.py`: `test_a_leader_that_has_just_begun_is_not_taken_for_one`.

**Cost:** None.
