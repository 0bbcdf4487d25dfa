# A joiner without the amended data stopped the job

**Found by:** the tester of `cluster`, a model, with `cluster/joiner_without_the_amended_data_stops_the_job.py`.

**How it showed:** The job restarted twice before that host was refused.

**Cause:** A host opened amended data only when it was to start ranks.

**Fix:** A joiner of a live job opens it before it calls the leader.

**Test:** `test_a_joiner_without_the_amended_data_is_refused_before_the_job_stops` in `tests/cluster/test_live_commands.py`.

**Cost:** One more read of the log for each `join`.
