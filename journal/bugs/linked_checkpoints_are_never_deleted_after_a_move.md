# Checkpoints from before a link were never deleted

**Found by:** a model, testing the new sweep, with `store/linked_checkpoints_are_never_deleted_after_a_move`.

**How it showed:** After `checkpoints/` was moved to another disk and linked, the checkpoints of that time stayed when the log retired them.
So did those at each later renaming of the run, and all that 0.3.0 had saved through a link.

**Cause:** A run never swept what a linked folder held when it first recorded itself there, since it may be a copy of the run that saved
them.

**Fix:** A run is known by its inode, also under a new name. While its `checkpoints/` is no link, it notes in `cluster/unlinked/` from which
generation on it has saved there, and those stay its own after a move.

Earlier releases left no note. Nothing shows whether a copy exists, but a run can tell that it is not the copy: each of the 64 entries
before a save had its file before the next entry was made. No tool can set a change time back, so a copy fails that. So does a log whose
files were since given another mode or a hard link, or whose server's clock is ahead. Their checkpoints stay, which costs only space. A copy
that kept the link loses what the original retires, as with any release.

**Test:** `tests/store/test_sweep.py`: `test_checkpoints_from_before_a_link_go_when_they_are_retired`, and
`test_prune_deletes_nothing_that_may_be_another_runs`, which now runs on three kinds of copy.

**Cost:** For each such checkpoint, once: the search for its save, and 64 entries.
