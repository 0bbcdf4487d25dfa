# A fork by `stored_job` kept an earlier release's routers

**Found by:** a model tester of the last fixes to forks.

**How it showed:** A user who forked a run of 0.5.0 to get the mended routers got the old ones, if the job came from `stored_job`.

**Cause:** Routers' balancing and an import's loss are decided while the model is traced. A stored graph has only the outcome, so it can't be mended.

**Fix:** Such a fork is refused before anything is written, as one with no config already was. The message asks for the script's `Job` or the config.

**Test:** `test_a_stored_job_with_earlier_routers_makes_no_fork` in `tests/job/test_in_force.py`.

**Cost:** Such a run can't be forked without its model's code. It still resumes and replays.
