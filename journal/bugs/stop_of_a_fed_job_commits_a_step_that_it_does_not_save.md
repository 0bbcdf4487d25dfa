# A stop of a fed job commits a step that it doesn't save

**Found by:** the storm with a feed, in one of six runs on crowded cores. No release had it.

**How it showed:** After SIGTERM to all hosts, step 7 was in the log and only step 6 was saved. The next start redid it.

**Cause:** The leader ends a generation at once if the feed's host leaves and every step is saved. A step that finished while the hosts halted was still logged.

**Fix:** From that decision on, the leader drops reports of steps.

**Test:** `test_a_stop_of_a_fed_job_commits_no_step_that_it_doesnt_save`. With the usual latency no schedule showed it. With 0.1 s, 72 of 600 did, and now none does.

**Cost:** None beyond the step under way, which a stop already dropped.
