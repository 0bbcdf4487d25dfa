# Three bad newcomers ended a working fleet

**Found by:** a model's design review, and then a model tester on real processes.

**How it showed:** Two sound hosts trained, and three joined. Within one long step, each joiner's copy of the data turned bad. All five ended with code 2, which no scheduler retries.

**Cause:** The failure policy knew older hosts by their first generation, which a fleet's joiners share with its founders. Four witnesses of any age sufficed too. Every member was called proven at each commit, even while it was starting. Of several joiners that failed together as they started, only one was dismissed, and the others came back as veterans.

**Fix:** A host's seniority is the length of the log when it was first named, and it tells that to every leader. A fleet's failure is the job's only once one of the longest-serving proven hosts has had it too often for chance. Until then, further witnesses are left out at once, so that the work moves on, and their failures don't count towards the limit of 100. A host is proven once a committed step has a leaf of its own. All joiners that fail as they start are dismissed. See [the design](../stays.md).

**Test:** In `tests/cluster/protocol/fleet/test_stays.py`: `test_newcomers_that_turn_bad_end_no_older_host`, `test_joiners_that_fail_together_are_all_dismissed_at_their_first_try`, and the schedules of `tests/cluster/simulation/full_fleets.py`.

**Cost:** A row that is really bad may fail on every younger host before it reaches the oldest. Each of those loses its processes, in a job that is about to end anyway.
