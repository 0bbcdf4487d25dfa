# A slow host in a pipeline was never left out

**Found by:** the tester of `cluster`, a model, with `cluster/slow_host_in_a_pipeline_holds_up_the_job_for_ever.py`. It is K50.

**How it showed:** Every step waited for it.

**Cause:** Nothing was compared in a job with stages.

**Fix:** Hosts are compared within their stage. One that is alone there is charged once its time, against the others', is four times that of its first steps. I first took all stages to be equal, and a tester of the fix got a sound host with a large vocabulary left out. **Still open:** a lone host that is slow from a generation's start.

**Test:** `test_a_slow_host_is_left_out_in_any_layout` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** none.
