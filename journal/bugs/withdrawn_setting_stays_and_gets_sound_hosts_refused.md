# A withdrawn setting stayed, and got sound hosts refused

**Found by:** a model, testing the `history` part, with `history/withdrawn_setting_stays_and_gets_sound_hosts_refused`.

**How it showed:** One host had the amended config. After a withdrawal, each host that restarted with the run's own
config ended with 2.

**Cause:** That host's value became the job's own.

**Fix:** A pending amendment's value becomes the job's own only if all hosts give it. I first ignored it always, but a
later amendment may go back to the value that the hosts really want now.

**Test:** `tests/cluster/protocol/test_amendment_timing.py`:
`test_a_withdrawn_value_that_one_host_gave_does_not_become_the_jobs`.

**Cost:** None.
