# Checkpoints from before a link are never deleted

**Found by:** a model, testing the new sweep, with `store/linked_checkpoints_are_never_deleted_after_a_move`.

**How it showed:** After `checkpoints/` was moved to another disk and linked, the checkpoints of that time stayed when the log
retired them. So did those at each later renaming of the run.

**Cause:** A run never sweeps what a linked folder held when it first recorded itself there.

**Fix:** A run is known by its inode, also under a new name. While its `checkpoints/` is no link, it notes in `cluster/unlinked/`
from which generation on it has saved there, and those stay its own after a move. A mark in `checkpoints/` itself would have shown
up in every listing of that folder.

**Open** for those that 0.3.0 or earlier saved. Keeping them is a cautious choice that costs only space. They could be deleted, at
the risk of a copy's. A run was trained with 0.3.0 through a link, and copied with `cp -a`. Every name, inode, link count, size and change time in the run and in the linked folder
was the same before and after. So nothing that the run can see says whether the copy exists. The copy passed `verify` with the same files,
and would lose its only checkpoints if they were deleted. They stay, and the guide says to delete them by hand.

A second attempt let the original delete them, and knew it by its log: each entry's file was older than the next entry. That compares a file
server's clock with a host's. With the host two minutes ahead, a prompt `cp -a` passed for the original and deleted all of that one's checkpoints
(`copy_deletes_the_originals_checkpoints_if_a_clock_is_ahead`). File times alone won't do either, since a plain `cp -r` writes entries in
order too. It was undone, as the space is worth less.

**Test:** `tests/store/test_sweep.py`: `test_checkpoints_from_before_a_link_go_when_they_are_retired`, whose case of an earlier
release is expected to fail.

**Cost:** The space of those checkpoints, once.
