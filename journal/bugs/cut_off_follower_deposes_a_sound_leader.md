# A follower that was cut off deposed a sound leader

**Found by:** a model tester, on real processes.

**How it showed:** In 2 of 7 cuts the lone follower took the lease, and the job stood for 16 s instead of 4.

**Cause:** The lease promised a renewal within the silence limit. The loss left no spare host, so the leader's limit rose to 15 s, while the follower still went by 3 s.

**Fix:** A leader that is doubted renews in time for the lowest limit that any host can have. That needs no new key in the lease.

**Test:** `tests/cluster/protocol/test_bad_links.py`: `test_a_leader_renews_in_time_for_a_host_that_goes_by_an_earlier_limit`.

**Cost:** While a member is quiet, the lease is written every 0.75 s even if the limit is longer.
