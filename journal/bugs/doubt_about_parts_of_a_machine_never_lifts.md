# A doubt about parts of a machine was never lifted

**Found by:** a tester of the fixes to ranks, a model (`ranks/doubt_about_parts_of_a_machine_never_lifts`).

**How it showed:** Two hosts of `train --hosts 2` differed. Their machine then passed many sweeps as one host of three.
When the job shrank to two hosts, it waited for ever. No release had this bug.

**Cause:** A doubt about `NAME/0` had been made to hold for `NAME`, and the reverse, but only a sweep under the same hostname lifted it.

**Fix:** After a sweep, the leader readmits the doubted hostnames that share cores with a swept one. Changing the fold
would have been shorter, but stored logs carry their states, and would then read as damaged.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** One more entry in the log.
