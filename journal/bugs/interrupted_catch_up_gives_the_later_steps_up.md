# A start that was killed while it brought a log forward gave the later steps up

**Found by:** the model tester of the operator's tools (`operator/interrupted_catch_up_gives_the_later_steps_up`).

**How it showed:** The next start went on from the first amendment's checkpoint, and redid all later steps.

**Cause:** The log's last checkpoint was whole by then, so nothing seemed to be needed.

**Fix:** A log whose last entry takes a checkpoint up is still being brought forward. A host that loses a slot to such an entry tries again
too.

**Test:** `tests/store/test_catching_up.py`: `test_a_start_finishes_what_another_began`.

**Cost:** None.
