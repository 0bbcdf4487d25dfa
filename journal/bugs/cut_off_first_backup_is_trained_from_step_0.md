# A first backup that was cut off was trained from step 0

**Found by:** a model, testing the `store` part, with `cut_off_first_backup_is_trained_from_step_0`.

**How it showed:** `recover` found no run, and `train` deleted the copy's whole checkpoints.

**Cause:** `backup` marked committed checkpoints `pending`, as failed saves are.

**Fix:** It has its own mark, `copied`. No sweep takes that for a failed save, and `recover` takes such a checkpoint. Specs, weights and rows are now copied first.

**Test:** `tests/store/test_backup_damage.py`: `test_a_first_backup_that_was_cut_off_is_recovered`.

**Cost:** None.
