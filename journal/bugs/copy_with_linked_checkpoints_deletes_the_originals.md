# A copy whose checkpoints were a link deleted the original's

**Found by:** a model, testing the `store` part, with `store/copy_with_linked_checkpoints_deletes_the_originals`.

**How it showed:** `cp -a` kept the link, and `train` on the copy deleted all that the original had saved since.

**Cause:** Nothing tied a linked folder to one log.

**Fix:** A linked folder records the run that writes to it, in `.owner`. Another run is refused, with the command that
gives it its own copy. Sparing unnamed folders was not enough, since the copy's own log retires checkpoints that the
original keeps. A run that is the first to record itself, or is a copy, never sweeps what it found there.

The first fix knew a run by its path. So a renamed run stopped sweeping
(`store/linked_checkpoints_are_never_deleted_after_a_move`), and a copy at the original's name swept the original's
(`store/copy_in_the_originals_place_deletes_its_linked_checkpoints`). It now goes by the inode of the run's folder.

**Test:** `tests/store/test_restores.py`: `test_a_copy_with_a_linked_folder_harms_no_original`, which runs the advised
command.

**Cost:** A linked run keeps the checkpoints that it had at the upgrade or a copy, until they are deleted by
hand.
