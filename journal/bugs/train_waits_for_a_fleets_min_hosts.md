# `train` waited for ever with a fleet's printed config

**Found by:** a model tester.

**How it showed:** `config` printed `cluster.min_hosts = 2`, and `train` waited for a second host, although it listens only on its own machine.

**Cause:** Only a start with no config dropped that key.

**Fix:** `train` waits for no more hosts than it starts. If an amendment has set a larger number, it refuses and says so.

**Test:** `tests/job/test_in_force.py`: `test_train_waits_for_no_hosts_but_its_own`.

**Cost:** None.
