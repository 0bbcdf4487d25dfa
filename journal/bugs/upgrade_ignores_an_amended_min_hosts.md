# New hosts waited for an older release by a `min_hosts` that an amendment had lowered

**Found by:** a model tester of the rule that new hosts take over once they are as many as the old job's.

**How it showed:** Hosts had `--min-hosts=3`, and an amendment had set it to 1. Two of three were upgraded. The old host trained alone, and the two waited for ever. From 0.6.0 to 0.7.0 they had taken over. No release had this bug.

**Cause:** A waiting host has met no leader, so its settings lack the amendments.

**Fix:** It takes the amended value from the log, which it reads at each look anyway.

**Test:** `tests/cluster/protocol/test_rolling_upgrade.py`: `test_an_amended_min_hosts_counts_in_place_of_the_new_hosts_own`.

**Cost:** None.
