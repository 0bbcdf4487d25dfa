# A host with slow uploads held up the job

**Found by:** the tester of `cluster`, a model, with `cluster/joiner_with_a_slow_path_to_the_store_holds_up_the_job.py`.

**How it showed:** Commits stopped, and then steps, and the host stayed.

**Cause:** Only slow computing counted.

**Fix:** Hosts report when training waits for a save. That time counts against those whose part takes four times as long a byte as the median's. I first compared seconds, and a tester of the fix got a host with six times the ranks left out.

**Test:** `test_a_host_whose_uploads_hold_up_training_is_left_out` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** The generation is halted, so its unsaved steps are redone.
