# `train` on a backup called the original's hosts

**Found by:** the tester of `history`, a model, with `history/train_on_a_backup_dials_the_originals_hosts.py`. It is K66.

**How it showed:** It idled for 30 s, and blamed secrets and firewalls.

**Cause:** A new leader probed all hosts of the log's live generation.

**Fix:** The holder of a store's first lease probes nobody, since no host can have used that store.

**Test:** `test_a_backup_calls_none_of_the_originals_hosts` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** none.
