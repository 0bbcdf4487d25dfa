# `fork` and `config` forgot the run's retention

**Found by:** a model tester.

**How it showed:** After a resume that left `keep_every` out, `config` didn't print it, and a fork that superseded the run kept none of those checkpoints.

**Cause:** Both read the last generation's settings, which have only what its hosts gave. The run's own values are in its `retention`.

**Fix:** `InForce.own_settings` has the retention. A fork's first start takes it wherever the config leaves it open.

**Test:** `tests/job/test_in_force.py`: `test_config_and_fork_have_a_retention_that_the_last_hosts_left_out`.

**Cost:** None.
