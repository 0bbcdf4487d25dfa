# A host without the right to write stayed in the job

**Found by:** a model, testing the `connectors` part, with `connectors/host_without_the_right_to_write_stays_in_the_job`
(K73).

**How it showed:** It entered a new generation, and trained hundreds of steps.

**Cause:** A host proved that right only when it joined.

**Fix:** The leader asks each member for a new file a time-out into each generation, and then every ten minutes.
Training doesn't wait for that. A host that is denied ends, and the leader dismisses one that gives no proof in the
watchdog's time and four time-outs. I first allowed only the time-outs, which dismissed sound hosts of a slow store in
the simulator.

**Test:** `tests/cluster/protocol/test_admission.py`: `test_a_member_that_no_longer_writes_is_put_out`.

**Cost:** A write, a look and a deletion for each host at those times. A host that alone lacks the store then ends with
75, where it used to last until the next save.
