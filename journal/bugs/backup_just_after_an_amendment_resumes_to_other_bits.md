# A backup just after `amend` resumed to other bits

**Found by:** a model, testing the `store` part, with `backup_just_after_an_amendment_resumes_to_other_bits`.

**How it showed:** The copy began the amendment a step earlier than the run.

**Cause:** A live job's amendment has no step until the job halts.

**Fix:** `backup` waits for that step while the job is alive. Refusing always would have kept a dead job's run from being saved.

**Test:** `tests/store/test_backup_damage.py`: `test_it_waits_until_a_live_jobs_amendment_has_its_step`.

**Cost:** That wait, or a lease's time-out if the job has died.
