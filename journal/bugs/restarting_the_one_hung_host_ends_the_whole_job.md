# Restarting the one hung host ended the job

**Found by:** the tester of `cluster`, a model, with `cluster/restarting_the_one_hung_host_ends_the_whole_job.py`.

**How it showed:** The sound hosts were blamed in turn, and all ended with code 1.

**Cause:** The bisection went by the names of processes.

**Fix:** It goes by the name that a host first had on its machine.

**Test:** `test_a_hung_host_stays_a_suspect_when_it_is_started_again` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** none.
