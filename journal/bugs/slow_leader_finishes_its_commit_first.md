# A fleet's slow leader stepped down only after its commit

**Found by:** a model tester, on real processes.

**How it showed:** Each of the leader's requests to the store took 4 s. Another host led only after 138 s.

**Cause:** The fleet had its own copy of the rule, whose verdict waited until the log was idle.

**Fix:** That copy is deleted. Lockstep's rule times the lease's renewals, steps down at once, and tells the next leader. The fleet's copy timed whole commits, so to act on it at once would have let no leader finish a large one.

**Test:** `tests/cluster/protocol/test_bad_links.py`: `test_a_fleets_slow_leader_steps_down_in_the_midst_of_its_commit`, and `test_one_whose_commits_are_merely_large_makes_them`.

**Cost:** A leader whose small writes are quick no longer steps down for slow commits alone. It is still left out if its shards' files are slow too.
