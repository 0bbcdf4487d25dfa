# A replay on hosts began at step 1

**Found by:** a model tester of verdicts (K33), with the script `replay_with_scratch_computes_from_step_one`.

**How it showed:** It computed 56 steps to replay 4, of a run whose job had been killed.

**Cause:** A killed job's log still says that it is live, so its last checkpoints counted as about to be deleted.

**Fix:** The first host looks at the lease, and its request tells the others. A sample keeps the old rule, since its draw must depend only on the log.

**Test:** `test_a_replay_on_hosts_starts_from_the_last_checkpoints_of_a_job_that_is_down` in `tests/audit/test_lasting_verdicts.py`.
