# A leader with a lossy link left out its sound hosts

**Found by:** a model tester, on real processes.

**How it showed:** The leader lost a quarter of its packets. It put two or three of its three followers in quarantine, and took 6 to 8 steps in 120 s where there had been 240.

**Cause:** The leader blamed itself only if most members were over the limit in one look. Random losses bring them there one by one.

**Fix:** Whenever any host is to be left out, the leader first asks whether most of its own links have been failing. If so, it is left out instead. Its last entry no longer waits for quiet members, so the next leader knows. See [holding-up.md](../holding-up.md).

**Test:** `tests/cluster/protocol/test_bad_links.py`: `test_only_the_host_with_a_lossy_link_is_left_out`.

**Cost:** For four time-outs after a short failure of the leader's link, a host that really is slow has the leader left out first.
