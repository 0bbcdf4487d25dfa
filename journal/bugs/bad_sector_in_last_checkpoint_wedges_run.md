# A bad sector in the last checkpoint wedged the run

**Found by:** a model, testing the `store` part, with `store/bad_sector_in_last_checkpoint_wedges_run`.

**How it showed:** `train` ended with 75 every time, though the checkpoints before were whole.

**Cause:** A lasting `EIO` was always the store's failure, and only damage makes a job fall back.

**Fix:** When patience is spent, a file of the same kind is read, and then this one again. If only this one fails, it is
damaged. A bucket's server errors for a checkpoint's file count likewise, but not its requests to slow down.

**Test:** `tests/store/test_passing_faults.py`: `test_a_shard_that_stays_unreadable_is_damaged_if_others_read`.

**Cost:** None.

**The script once had no scene,** since the shard could still be read. It edits an image that it has unmounted. We got the same message by making a mount namespace meanwhile, whose copy of the mount keeps the file system and its cache alive. Other scripts make such namespaces, though we don't know which did so then. Alone, the script passes.
