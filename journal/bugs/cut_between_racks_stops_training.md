# A cut between two racks stopped training for over 40 time-outs

**Cause:** Each generation left out one host, for four time-outs. The first were back before the last was out.

**Fix:** Each further lost link begins the terms of those hosts again, for at least twice the time lost so far. It still takes a generation for each host, since a rank reports only its first lost peer.

**Test:** `test_a_cut_between_two_racks_costs_time_in_proportion_to_their_hosts`.
