# A resume believed steps that a skip had dropped

**Found by:** a model that tested the stores (`store/spare_of_the_other_history_is_trained_on`, and
`store/resume_compares_with_steps_that_a_skip_dropped`).

**How it showed:** After the skip of a splice and a rewind, `train` went on from the other history's checkpoint, with code 0 and other bits.

**Cause:** `log` and the audits drop the steps that a lost rewind or amendment may have voided. The reader of the log's tail did not,
so those steps vouched for spare checkpoints, and redone steps were compared with them.

**Fix:** It puts the same rewind into each gap.

**Test:** `tests/store/test_after_repairs.py`: `test_a_lost_rewind_leaves_no_abandoned_step`.

**Cost:** In a log with skipped entries, that reader goes back up to 64 entries further.
