# Frequent clean leaves stopped all progress

**Found by:** the tester of `cluster`, a model, with `cluster/frequent_clean_leaves_stop_all_progress.py`. It is K36.

**How it showed:** With a host replaced every 7 s and a slow bucket, the job committed next to nothing.

**Cause:** A leaver's state was rebuilt from the store, and each change gave up the load.

**Fix:** A leaver stays for one generation as a host that owns no state, so the ordinary exchange of kept state moves its part to the others. And after two loads in a row were given up, leavers wait for the next. The script's job then did 234 steps in 56 s, against 5.8 a second when calm (one run).

**Test:** `test_a_leaver_hands_over_its_state_before_it_goes` and the next test in `tests/cluster/protocol/test_spot_fleet.py`.

**Cost:** One more generation for each leave of a job with saved sums in a bucket. With stages or without saved sums there is no handover, and progress needs leavers that outlive a load.

**Since:** The script failed on d7a5f331, on crowded cores, with 6 steps in 56 s. The cause wasn't traced, so the row stays open.
