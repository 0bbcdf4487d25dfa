# `prune` deleted another run's linked checkpoints

**Found by:** a model, testing the new code, with `data/prune_deletes_linked_checkpoints_of_the_run_moved_aside`.

**How it showed:** The run that had been moved aside then failed `verify`. On a full disk, `prune` also deleted first
where that freed only the linked disk.

**Cause:** Only the sweep spared what a linked folder had held.

**Fix:** `prune` retires those, and names the folders that it leaves. It never deletes first through a link.

**Test:** `tests/store/test_sweep.py`: `test_prune_deletes_nothing_that_may_be_another_runs`.

**Cost:** None.
