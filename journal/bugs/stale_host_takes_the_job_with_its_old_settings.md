# A stale host took the job with its old settings

**Found by:** a model tester.

**How it showed:** A paused host missed a restart that raised `checkpoint.keep` from 2 to 8, and woke while the lease was free. It refused all of the job's own hosts with code 2, trained alone, and deleted checkpoints.

**Cause:** A leader took its own terms for the job's if it had ever been in a generation. After a rewind nobody's terms counted, so a newcomer that led could add a setting.

**Fix:** A leader's terms are the job's only if the last generation names it and hasn't ended, or once it has begun one itself. That holds through a rewind too. If none of that generation's hosts has called, a host of an earlier one is compared with the settings in the log.

**Test:** In `tests/cluster/protocol/test_admission.py`: `test_a_host_that_has_missed_a_restart_is_refused_though_it_gets_the_lease` and `test_a_newcomer_that_leads_after_a_rewind_adds_no_setting`.

**Cost:** None.
