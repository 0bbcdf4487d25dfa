# A moved run's rewind left no marks behind its link

**Found by:** a model, testing the `operator` part, with `rewind_of_a_moved_run_with_linked_checkpoints_leaves_no_mark`.

**How it showed:** With a restored log, `train` went on from the rewound step.

**Cause:** Folders that may be another run's were neither deleted nor marked.

**Fix:** They are marked, since a mark deletes nothing.

**Test:** `tests/store/test_recovery_choice.py`: `test_a_run_that_has_moved_marks_what_it_rewinds_behind_its_link`.

**Cost:** A run that does share them needs `recover --step`.
