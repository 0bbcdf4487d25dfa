# Frequent clean leaves stopped all progress

**Found by:** the tester of `cluster`, a model, with `cluster/frequent_clean_leaves_stop_all_progress.py`. It is K36.

**How it showed:** With a host replaced every 7 s and a slow bucket, the job committed next to nothing.

**Cause:** A leaver's state was rebuilt from the store, and each change gave up the load.

**Fix:** A leaver stays for one generation as a host that owns no state, so the ordinary exchange of kept state moves its part to the others. And after two loads in a row were given up, leavers wait for the next. The script's job then did 234 steps in 56 s, against 5.8 a second when calm (one run).

**Test:** `test_a_leaver_hands_over_its_state_before_it_goes` and the next test in `tests/cluster/protocol/test_spot_fleet.py`.

**Cost:** One more generation for each leave of a job in a bucket.

**Since:** The script failed again, with 6 steps in 56 s. Crowded cores were blamed, wrongly. A later fix made each commit read 32 MiB of its chain, which took 36 s on the script's link. Meanwhile the leader admitted nobody, and leavers missed their handover. A commit now reads that sample for only 0.1 s.

Jobs with stages, or without saved sums, now hand over too (`tests/cluster/test_handover.py`). Two first tries failed. Leaving the leaver in its own stage works only if the cuts stay, and they moved in a job of four hosts. And without sums, handovers that followed each other left no time for a step. A host that is killed still hands over nothing, and without sums a joiner still reads its own part from the store.

Without sums, the script's job went from 1 step in 56 s to 29, at 1.8 a second when calm. With two stages it went from 1 to 115, at 4.5 a second. Another run with stages did only 4: its joiners started so late that it fell under `min_hosts`, where there is no handover.
