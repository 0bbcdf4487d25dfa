# A leave that took a job under `min_hosts` handed nothing over

**Found by:** the model that mended [frequent leaves](frequent_clean_leaves_stop_all_progress.md), in one run of that script.

**How it showed:** 4 steps in 56 s. Each replacement read the leaver's state from a slow store.

**Cause:** A handover needed `min_hosts` hosts without the leaver.

**Fix:** The leaver counts, since it is in that generation. The others then keep its state while they wait for a replacement. They must have the memory to hold the job.

**Test:** `test_so_does_one_that_takes_the_job_under_min_hosts` in `tests/cluster/protocol/test_spot_fleet.py`. The core's reviewer then tried 51 such leaves on real hosts, and found no fault. The gain in steps wasn't measured.

**Cost:** One more generation for such a leave.
