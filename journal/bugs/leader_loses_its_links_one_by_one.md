# A leader that lost its links one by one kept the job on the smaller side

**Found by:** a model tester, on real processes.

**How it showed:** Three of a leader's four links failed a commit apart. Two of five hosts trained on, while four could reach each other.

**Cause:** Every commit and generation cleared the list of absent hosts, so only the last loss counted.

**Fix:** A host that has fallen silent counts as absent for four time-outs.

**Test:** `tests/cluster/protocol/test_bad_links.py`: `test_a_leader_that_loses_its_links_one_by_one_gives_way_to_the_larger_side`.

**Cost:** If most hosts really vanish without a word within a minute, the rest pause for about a time-out, as they did when all vanished at once. Links that fail further apart still leave the job on the smaller side.
