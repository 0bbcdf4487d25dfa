# After a void, a step was compared with a try that had been given up

**Found by:** a tester of the fixes to ranks, a model (`ranks/void_compares_with_a_try_that_the_user_had_rewound`).

**How it showed:** A run was rewound to a checkpoint, amended, and trained on. A bad host then had it voided to that
checkpoint, and the job voided the checkpoint too, the only one. No release had this bug.

**Cause:** With no step to redo, the first new step was compared with its oldest try, which the user had abandoned.

**Fix:** Only tries that faults voided count. Requiring the same spec was not enough, since a user also rewinds over a
step that was wrong. Taking the last fault's try, as a digest stored in the fault would, failed three existing tests:
after one void, a bad host that is still in the job spoils the very first step. So the oldest of those tries counts.

That comparison can't tell a wrong checkpoint from a fault that began in the very next step. So a void that rests on it
sets its checkpoints aside and deletes none. The run still goes back, perhaps needlessly: a redo from an earlier
checkpoint with no void would be better, but the fold lets no generation start from nothing while a checkpoint is kept.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** Those checkpoints stay on disk until the user deletes them.
