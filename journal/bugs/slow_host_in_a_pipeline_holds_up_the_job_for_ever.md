# A slow host in a pipeline was never left out

**Found by:** the tester of `cluster`, a model, with `cluster/slow_host_in_a_pipeline_holds_up_the_job_for_ever.py`. It is K50.

**How it showed:** Every step waited for it.

**Cause:** Nothing was compared in a job with stages.

**Fix:** Hosts are compared within their stage. One that is alone there is charged for taking over four times as long as the others, for the planned cost of its stage. A tester of the fix broke two earlier rules. Taking all stages to be equal left out a sound host with a large vocabulary, and going by a host's first steps kept one that was slow from the start.

**Test:** `test_a_slow_host_is_left_out_in_any_layout` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** none.
