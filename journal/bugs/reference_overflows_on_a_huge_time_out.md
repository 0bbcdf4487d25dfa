# `reference` overflowed on a huge time-out

**Found by:** a model that tried the fixes of the cluster, with no script.

**How it showed:** With `cluster.timeout = 1e12`, the reference trained and then raised `OverflowError`.

**Cause:** A regression, never released. Its new heartbeat waited for longer than a thread can.

**Fix:** Its waits are capped at that limit.

**Test:** `tests/cluster/test_barred.py`: `test_the_reference_takes_a_time_out_that_is_longer_than_any_wait`.
