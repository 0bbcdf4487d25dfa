# `backup` deleted a chain whose full twin was damaged

**Found by:** a model, testing the `store` part, with `backup_deletes_a_chain_whose_full_twin_is_damaged`.

**How it showed:** The step of an amendment was then whole neither in the run nor in its copy.

**Cause:** A fix brought this: such an increment is now saved in full and retired, and the copy followed without having the full save.

**Fix:** A sweep of all that was retired spares an increment while its store lacks the twin. Deleting nothing after a failed backup wouldn't do, since `recover` makes the next one succeed.

**Test:** `tests/store/test_lasting_chains.py`: `test_a_backup_keeps_a_chain_until_it_has_the_full_save_that_replaced_it`.

**Cost:** None.
