# An amendment of the step after a void ended the search for wrong steps

**Found by:** a lead of a fixer, a model, and shown by the simulator's check of the search's rules. It has no script.

**How it showed:** A void landed on a checkpoint that was wrong, the next step was amended, and the job trained on.

**Cause:** With no step to redo, the next is compared with its voided try, and [that had another spec](amendment_after_a_void_is_taken_for_a_wrong_step.md).

**Fix:** One generation first takes that step with the try's own amendments, and commits nothing. Voiding further unasked would have cost sound steps in
the usual case, where the checkpoint is right. If that generation can't run, as when the old data is gone, the job says so and goes on.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** One more start of the ranks, and one step.
