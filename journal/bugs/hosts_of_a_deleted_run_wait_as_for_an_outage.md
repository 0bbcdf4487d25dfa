# The hosts of a deleted run may wait 15 minutes

**Open, with no safe fix.**

**Found by:** the model that made jobs [wait out a directory's outage](../waiting-out-an-outage.md). It has no script.

**How it shows:** If the run's folder stays away, every request fails, and the hosts say that they wait. If a host's write keeps the folder there, they soon find the log shorter. Two real hosts ended so within 40 s, with code 75 and the cause.

**Cause:** A deleted folder gives the same answers as one that is moved aside for a while, or whose server has come back without its disk.

**Why it stays:** Ending early would throw away a sound job's unsaved steps whenever the guess is wrong. Waiting only idles the hosts of a run that no longer exists, and a signal ends it. An open descriptor would show a local deletion by its count of links. But it would make `umount` fail, and says nothing on NFS or in a bucket.

**Test:** An expected failure in `tests/cluster/test_open_limits.py`.
