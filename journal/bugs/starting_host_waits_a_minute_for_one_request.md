# A starting host waited a minute for one lost request

**Found by:** a model that followed up [two stalls of about a minute](../promise-check.md), both on MinIO. It has no script.

**How it showed:** With `cluster.timeout = 4`, a `join` whose first request was never answered sent the next after 60.0 s. It now does after 4.0 s.
That fits the host that showed nothing for 62 s in seed 356. Neither stall's requests were recorded, so it is not proven to be their cause.

**Cause:** Only the agent gave its store the job's time-out. The launcher's earlier requests had a command's, of 60 s.

**Fix:** They have the job's as soon as it is known. That includes reading pinned sources or a stored job. A host with no config and no given time-out, or whose config is a pipe, can't know it yet. It has the default of 15 s for those reads. The core's reviewer showed that this refused a host whose store needs 17 s (`slow_store_refuses_a_host_with_no_config.py`). So if such a host has no config and times out, it reads again with 60 s.

**Test:** `tests/cluster/test_lost_request.py`.

**Cost:** If the store stays silent or that slow, such a host spends about 30 s more.
