# Two lossy hosts of four had the sound leader left out

**Found by:** a model tester, who gave two followers links that lose a quarter of their packets.

**How it showed:** In both runs of two minutes the sound leader was left out, and the fleet kept under a tenth of its rate. In one the next sound leader went too. The last release left out the two lossy hosts within 70 s, in one run. No bit was wrong.

**Cause:** The new rule for a leader's bad link asked only whether most of its links had failed. Two of three are most, though the hosts are split two and two.

**Fix:** The hosts with a failing link must also outnumber the leader and those whose links had no silence at all. In two real runs no sound host was left out. In one of them the second lossy host still stayed for the two minutes.

**Test:** `tests/cluster/protocol/test_bad_links.py`: `test_two_bad_links_of_three_do_not_outvote_a_leader_whose_third_is_sound`.

**Cost:** A lossy leader of four hosts is known only once its third link has had a silence too. It went after 29 and 30 s in two real fleets.
