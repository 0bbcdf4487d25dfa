# A withdrawn setting stayed, and got sound hosts refused

**Found by:** a model, testing the `history` part, with `history/withdrawn_setting_stays_and_gets_sound_hosts_refused`.

**How it showed:** One host had the amended config. After a withdrawal, each host that restarted with the run's own
config ended with 2.

**Cause:** That host's value became the job's own. Only `eval` keys were guarded against this.

**Fix:** For every setting, a host's value that equals an amendment's never becomes the job's own.

**Test:** `tests/cluster/protocol/test_amendment_timing.py`:
`test_a_withdrawn_value_that_one_host_gave_does_not_become_the_jobs`.

**Cost:** Hosts can't bring a pending amendment's value forward by giving it.
