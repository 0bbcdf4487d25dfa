# A late undo lost a checkpoint's pin

**Found by:** the tester of the operator's tools, a model, with `until_checkpoint_is_deleted_after_a_late_undo`.

**How it showed:** A run was rewound, redid the same steps, and then took its checkpoint of `--until` back. The job deleted that.

**Cause:** The log had the step's digest again, so `recover` kept the log's retention, which no longer had the pin.

**Fix:** A checkpoint that a recovery goes on from is pinned, unless the adopted state had it already. Those that its history kept for good come back with it.

**Test:** `tests/store/test_undone_rewinds.py`: `test_an_undo_after_the_same_steps_were_redone_keeps_what_was_pinned`.

**Cost:** That checkpoint stays until it is pruned.
