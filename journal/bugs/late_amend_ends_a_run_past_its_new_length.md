# A late `amend` ended a run past its new length

**Found by:** a model, testing the `history` part, with `history/late_amend_ends_a_run_past_its_new_length`.

**How it showed:** The run was finished at step 312 of 264, with no checkpoint of step 264.

**Cause:** The reused draft wasn't checked against the job's new step, and nothing kept a live job from passing the new
length.

**Fix:** Each try is checked afresh. A shorter length also sets `by`, so the log takes no later step with the old spec.

**Test:** `tests/audit/test_amend_races.py`: `test_a_length_that_the_job_has_passed_meanwhile_is_refused` and
`test_a_live_job_may_not_pass_a_new_length`.

**Cost:** Ranks that have run past the new length redo the steps since their last checkpoint.
