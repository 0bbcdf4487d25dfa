# With stages and the delay, a bad row cost the step before it

**Found by:** the model that wrote pipeline stages. It is K43, and has no script.

**How it showed:** The job ended before the sound step before the bad one was logged.

**Cause:** The next step's passes run among this one's.

**Fix:** After an exception or a crash, the next generation runs the first new step with no work ahead.

**Test:** `test_the_step_before_a_bad_row_is_logged_before_the_job_ends` in `tests/cluster/test_stages.py`.

**Cost:** One more generation before such a job ends.
