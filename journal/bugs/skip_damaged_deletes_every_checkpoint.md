# Skipping a damaged end of the log got every checkpoint deleted

**Found by:** a model, testing the `store` part, with `store/skip_damaged_deletes_every_checkpoint`.

**How it showed:** After `rewind --skip-damaged`, `verify` failed, and `train` deleted the whole checkpoints, the final
weights too.

**Cause:** The last certain state named checkpoints that the lost entries had retired, and not those that they had
saved. The sweep took those for failed saves.

**Fix:** The sweep spares them ([the sweep's rules](../what-may-be-deleted.md)). The skip sets aside the checkpoints
whose files are gone. If none is left, the run takes up the newest committed folder, or else trains from the start.

**Test:** `tests/store/test_restores.py`: `test_skipping_a_damaged_end_of_the_log_deletes_nothing`.

**Cost:** None.
