# A fleet that lacked room did without hosts that it needed

**Found by:** a model tester.

**How it showed:** A fleet said that it waited for more hosts, while an idle one sat out its quarantine. After an amendment it took no joiner at all, though its full save needed one. It also dropped a host after 3 s of silence, though no other had room for its shards.

**Cause:** Whether a host could be spared was counted against `min_hosts` alone, and joiners were never looked at during a stop.

**Fix:** `Changes.can_do_without` also tries to place the shards, as the table would. Quarantine, joiners during a stop and the limit of silence all ask it at every look.

**Test:** In `tests/cluster/protocol/fleet/test_stays.py`: `test_a_fleet_that_lacks_room_takes_a_host_back_from_quarantine`, `test_a_fleet_that_lacks_room_takes_a_joiner_while_it_stops` and `test_a_host_whose_room_is_needed_may_be_silent_for_the_time_out`.

**Cost:** Unless some host could hold all shards, each look of the leader's goes over the shards once more.
