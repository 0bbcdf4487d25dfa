# A rewind brought back an old `min_hosts`

**Found by:** a model, testing the `operator` part, with
`operator/rewind_brings_back_an_old_min_hosts_and_the_job_waits`.

**How it showed:** A live job waited for ever, and the advised amendment was refused.

**Cause:** Settings of the fleet were tied to a step, which the job could no longer reach.

**Fix:** An amendment without `--step` is marked `at_once`, and its `[cluster]` and `[layout]` settings hold wherever
the run is. Those that 0.5.0 wrote stay tied to their steps.

**Test:** `tests/audit/test_amend_races.py`: `test_a_rewind_does_not_bring_back_the_settings_of_an_earlier_fleet`.

**Cost:** One new key in the log.
