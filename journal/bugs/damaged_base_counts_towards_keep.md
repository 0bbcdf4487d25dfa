# A base that was known to be damaged counted towards `keep`

**Found by:** the tester of the core, as a lead from one storm. We reproduced it in the simulator and with a real job.

**How it showed:** A commit found a file of its chain's base damaged, and a full save made up for it. That save retired the sound checkpoint before the base, so with `keep = 2` the run had only one.

**Cause:** Only the leader's memory knew of the broken chain, and retention didn't ask it.

**Fix:** The full save's entry names the broken chain's base. That base doesn't count towards `keep`, under any later leader too, and is retired in its usual turn.

We didn't set the base aside as damaged, as a load does. A commit has no second reader, so a leader that misreads would have set every base aside, and filled the disk.

**Test:** `test_a_base_that_is_found_damaged_does_not_count_towards_keep` in `tests/cluster/protocol/test_chains.py`, and `tests/frozen/lost_files`.

**Cost:** The keys `broken_base` and `broken_bases`. One more checkpoint stays for `keep` - 1 full saves, even if only an increment was lost.
