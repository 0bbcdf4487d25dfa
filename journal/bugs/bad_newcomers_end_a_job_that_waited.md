# Bad newcomers ended a job under a new leader

**Found by:** a model, testing the `history` part, with `history/bad_newcomers_end_a_job_that_waited`.

**How it showed:** Three newcomers crashed once each, and the sound hosts ended with code 1.

**Cause:** Only the leader that committed a checkpoint knew which hosts had made it. Any other trusted all witnesses.

**Fix:** A new leader reads those hosts from the log.

**Test:** `tests/cluster/protocol/test_blame.py`:
`test_newcomers_cant_outvote_the_hosts_of_an_earlier_leaders_checkpoint`.

**Cost:** A new leader reads the `generation` entries back to its checkpoint's.
