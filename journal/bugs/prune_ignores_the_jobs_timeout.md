# `prune` ignored the job's time-out

**Found by:** a model that tested the stores (`store/prune_ignores_the_jobs_timeout`). No release had it.

**How it showed:** One lost request held it for 60 s, and `rewind` for the job's 4 s.

**Cause:** Since it pins its folder, it opened the bucket's client before the time-out was set.

**Fix:** It sets the time-out first.

**Test:** `tests/store/test_stubborn_buckets.py`: `test_a_prune_waits_for_a_request_as_long_as_the_hosts_do`.

**Cost:** None.
