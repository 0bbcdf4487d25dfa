# A host without the right to write stayed in the job

**Found by:** a model, testing the `connectors` part, with `connectors/host_without_the_right_to_write_stays_in_the_job`
(K73).

**How it showed:** It entered a new generation, and trained hundreds of steps.

**Cause:** A host proved that right only when it joined.

**Fix:** A host tries a write as each later generation starts, and leaves if it is denied for three time-outs. The
leader doesn't rely on that: it asks each member for a new file every ten minutes, and dismisses one that gives none in
the watchdog's time and four time-outs. A new leader starts that clock again. I first had the leader ask in each
generation, with only the time-outs' patience. That dismissed sound hosts of a slow store, held off the watchdog, and
would have ended hosts that merely lacked the store. It also shifted the simulator's schedules, and three tests with
fixed seeds then failed: a prune found only one checkpoint, a planted bug was reported as another, and seed 1391 of
`test_machines.py` finished on wrong steps without a broken promise.

**Test:** `tests/cluster/protocol/test_admission.py`: `test_a_member_that_no_longer_writes_is_put_out`, and
`tests/cloud/test_gateways.py`: `test_only_a_lasting_denial_shows_that_a_host_may_not_write`.

**Cost:** One small write for each host in each generation, and three requests for each every ten minutes.
