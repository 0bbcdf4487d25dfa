# An undone `recover --step` marked its checkpoints again

**Found by:** a model, testing the `store` part, with `second_recover_step_is_marked_voided_again`.

**How it showed:** Each start marked the kept steps as voided, and with the log lost, `recover` fell back.

**Cause:** A fix brought this. A recovery's intent now stays until the next save, and every start finished it again.

**Fix:** Once its marks are written, the intent is stored without them. The property test never gave that command twice, and now does.

**Test:** `tests/store/test_undone_rewinds.py`: `test_a_recovery_that_was_undone_marks_nothing_again`.

**Cost:** None.
