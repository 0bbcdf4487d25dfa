# `prune` threw away a backup that was cut off

**Found by:** a model, testing the `store` part, with `prune_of_a_cut_off_backup_loses_its_new_checkpoints`.

**How it showed:** The copy resumed from step 8, and deleted the checkpoints up to step 200. `fork --supersede` did the same (`supersede_of_a_cut_off_backup_forks_its_older_state`).

**Cause:** Its entry parted the log from the incoming ones.

**Fix:** `interject`, through which every command appends, first finishes incoming entries.

**Test:** `tests/store/test_backup_damage.py`: `test_a_prune_first_finishes_a_backup_that_was_cut_off`.

**Cost:** One read for each command.
