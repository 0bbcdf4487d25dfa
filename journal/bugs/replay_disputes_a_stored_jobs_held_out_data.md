# A replay disputed a stored job that was given other held-out data

**Found by:** a model tester, who restarted a run with `stored_job(run, held_out=...)` and then replayed it. No release had the bug.

**How it showed:** The receipt of a sound run said `differs`, for a held-out loss. So it did for a new run that began with such a job. There `train` scored the given data, and `train_reference` the other run's.

**Cause:** A stored job keeps the run's sources, with the fingerprint of the run's held-out data. A generation's record of what a script brought was made from those sources, and a new run made none.

**Fix:** The record has the fingerprints of the sets that the hosts score, in a new run too.

**Test:** `tests/audit/test_stored_jobs_held_out.py`.

**Cost:** A script's restart hashes its named sets once more if they are in memory. That was not timed. A run that a release up to 0.7.0 began with such a job has no record of that data, so a replay still disputes its first start's held-out losses.
