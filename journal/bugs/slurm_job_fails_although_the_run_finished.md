# The Slurm job failed although its run had finished

**Found by:** a model that tested the connectors (`connectors/slurm_job_fails_although_the_run_finished`).

**How it showed:** One node's host was refused, the others finished, and the job ended with 2.

**Cause:** The script exited with the highest code of its tasks.

**Fix:** After a 2 it asks `status`, and ends with 0 if the run is finished. A job that stops at `--until` still ends
with 2 then.

**Test:** `tests/schedulers/test_batch_script.py`.

**Cost:** None.
