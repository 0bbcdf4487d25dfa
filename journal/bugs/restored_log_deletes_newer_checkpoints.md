# A restored log got every newer checkpoint deleted

**Found by:** a model, testing the `store` part, with `store/restored_log_deletes_newer_checkpoints`.

**How it showed:** After the advised "Restore its log folder" from an older backup, `train` deleted all checkpoints, and
then said that none was left.

**Cause:** The sweep took every folder of an earlier generation that the log didn't name for a failed save, and ran
before anything had loaded.

**Fix:** A whole folder goes only if this log retired it, or if it still has the mark of a save that was never committed
([the sweep's rules](../what-may-be-deleted.md)). If the log's last checkpoint is gone, the run takes up the newest
committed one past the log's end. Sparing only the folders past the log's last step was not enough: a log can hold a
step and lack its `saved` entry.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_costs_no_newer_checkpoint`. `tests/store/test_sweep.py`:
`test_a_save_that_the_log_lacks_is_cleared_only_if_it_never_was_committed`.

**Cost:** A save creates and deletes one more small file. Log entries have format 3. Folders of a lost history stay
until the user deletes them.
