# A larger host was left out for its larger uploads

**Found by:** the tester of the cluster's fixes, a model, with `larger_host_is_left_out_for_its_larger_uploads.py`.

**How it showed:** Of hosts with six ranks and one, the large one was put in quarantine, and six steps were redone. No release had this.

**Cause:** Uploads were compared by their seconds alone.

**Fix:** They are scaled by each host's part of a checkpoint.

**Test:** `test_a_host_whose_uploads_hold_up_training_is_left_out` in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** none.
