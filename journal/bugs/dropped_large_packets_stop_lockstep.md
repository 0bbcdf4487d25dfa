# A link that dropped only large packets stopped lockstep

**Found by:** a model tester, who dropped one follower's packets of over 1,400 bytes, as a wrong MTU does.

**How it showed:** Heartbeats passed, no step came for 90 s, and nobody was left out. No bit was wrong.

**Cause:** All other hosts were resending to that one at once. Both ends of each link were charged, so every host had the same debt, as in a full network.

**Fix:** If all links that resend share one end, only that is charged. In a real run of five hosts it was left out after 37 s. If only one link is stuck, the wrong end may still go.

**Test:** `tests/cluster/protocol/test_bad_links.py`: `test_so_it_does_if_all_others_resend_to_it_at_once`. The test after it is an expected failure, for the single link.

**Cost:** None is known.
