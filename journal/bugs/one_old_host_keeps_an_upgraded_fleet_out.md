# One host of an older release kept an upgraded fleet out

**Found by:** a model tester.

**How it showed:** After an upgrade's stop, a scheduler started one host with its old image first. It trained alone for ever, while three new hosts waited.

**Cause:** New hosts waited for the old job to lose half of the hosts that it had when they first saw it. They have no leader meanwhile, so none knew of the others.

**Fix:** Waiting hosts count each other by empty files in `cluster/waiting/`, which are named for the lease that each last saw. They take over once they are as many as the old job's hosts, and at least `min_hosts`. After a try that fails, it takes one more.

**Test:** `tests/cluster/protocol/test_rolling_upgrade.py`: `test_as_many_new_hosts_take_over_from_an_old_job_that_never_shrinks`.

**Cost:** A waiting host makes two or three more requests every sixth of a time-out, and leaves one empty file until the next upgrade. One new host now takes over a job of one old host.
