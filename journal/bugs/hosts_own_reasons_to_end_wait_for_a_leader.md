# A host's own reasons to end waited for other hosts

**Found by:** a model tester, in three ways.

**How it showed:**

- After a stop and `fork --supersede`, a host with the old command waited for `min_hosts` for ever.
- A leaver took and dropped the lease every 2 s, since the only other host was in quarantine. It outlived its notice, and nobody trained.
- A host that missed a takeover was taken back, and trained past its `--until`.

**Cause:** The first run ended on an increment, which looked like an unfinished last save. The leaver ended only if it heard no leader, and it heard itself. The late host skipped the checks of a joiner.

**Fix:** A host with no step left ends on the increment once too few hosts have come for a time-out, unless a fleet's processes are there. Only a leader with a running generation keeps a leaver waiting, and a leaver that has stepped down ranks with hosts in quarantine for the lease. A late host is checked as any joiner is, and a takeover ends at the least `--until` of all members.

**Test:** In `tests/cluster/protocol/fleet/test_stays.py`: `test_a_host_with_no_step_left_ends_though_too_few_have_come`, `test_a_leaver_ends_in_its_notice_though_only_a_host_in_quarantine_could_lead` and `test_a_host_that_misses_a_takeover_ends_at_its_until`.

**Cost:** If all hosts are lost during the last full save, and come back more than a time-out apart, the run ends on its last increment. That is a whole checkpoint too.
