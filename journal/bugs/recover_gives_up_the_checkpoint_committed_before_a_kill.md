# `recover` voided the checkpoint that was committed just before a kill

**Found by:** a model, testing the `store` part, with `recover_gives_up_the_checkpoint_committed_before_a_kill`.

**How it showed:** It said that it gave up the steps after the one before. On a backup that was cut off it gave up all new steps (`recover_of_a_cut_off_backup_gives_up_its_new_steps`).

**Cause:** It believed a `pending` mark over the log.

**Fix:** A checkpoint that the log names is committed.

**Test:** `tests/store/test_recovery_choice.py`: `test_a_checkpoint_that_the_log_keeps_is_committed_whatever_its_mark`.

**Cost:** None.
