# A leaf's two results are lost with a leader that saw them during a commit

**Found by:** an existing test in the simulator, once a change to commits had moved its events by a few milliseconds.

**How it showed:** a backup's result differed from the first host's while that step's increment was being logged. The leader was killed 20 ms later, and the run went on with no step in doubt.

**Cause:** the dispute had to wait for the log. Hosts still reported both results to the next leader, but it compared only the leaves of open steps, and that step was committed by then.

**Fix:** a new leader also compares the committed steps' leaves that it hears of in its roll call. Hosts keep those until they hear of the commit, and a leader with an unlogged difference sends no table.
I first had the leader give up a commit that a difference overtakes. That left the entry's own flight open, so the test still failed.

**Test:** `tests/cluster/protocol/fleet/test_takeovers.py::test_a_difference_that_a_lost_leader_saw_during_its_last_commit_is_logged`.

**Cost:** none. The evidence is still lost if one of the two hosts goes with the leader, until the leader's machine is started again.
