# Checkpoints from before a link are never deleted

**Found by:** a model, testing the new sweep, with `store/linked_checkpoints_are_never_deleted_after_a_move`.

**How it showed:** After `checkpoints/` was moved to another disk and linked, the checkpoints of that time stayed when the
log retired them. So did those at each later renaming of the run.

**Cause:** A run never sweeps what a linked folder held when it first recorded itself there.

**Fix:** A renamed run is now known by its inode. **Open** for the first time: a folder with no owner looks the same whether
its run was just linked, or is a copy of a run that 0.3.0 trained through that link. Deleting would lose the other run's
checkpoints, so they stay, and the guide says to delete them by hand.

**Test:** `tests/store/test_sweep.py`: `test_checkpoints_from_before_a_link_go_when_they_are_retired`, expected to fail.

**Cost:** The space of the checkpoints that the run had then, once.
