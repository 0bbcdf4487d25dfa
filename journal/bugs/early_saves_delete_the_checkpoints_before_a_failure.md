# Early saves deleted the checkpoints before a failure

**Found by:** the tester of the cluster's fixes, a model, with `early_saves_delete_the_checkpoints_before_a_failure.py`.

**How it showed:** A NaN at step 150 left steps 143, 146 and 149, in place of 40, 80 and 120. No release had this.

**Cause:** The saves that follow repeated failures counted towards `checkpoint.keep`.

**Fix:** A save that the job makes for itself is an interim one. That also holds before a held-out pass.

**Test:** `test_early_saves_push_out_no_other_checkpoint` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** The store can hold one more checkpoint.
