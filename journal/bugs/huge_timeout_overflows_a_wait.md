# A huge time-out overflowed a wait

**Found by:** a model tester, with no script.

**How it showed:** `cluster.timeout = 1e12` ended `train` with an `OverflowError`.

**Cause:** It went into waits of the system as it was. `cluster.watchdog` and `checkpoint.seconds` are only compared, and `1e300` works for
both. Infinity is refused.

**Fix:** More than a day counts as a day, wherever the setting is read. To refuse it would strand a `reference` run that has recorded one.

**Test:** `tests/cluster/test_long_timeout.py`.

**Cost:** None.
