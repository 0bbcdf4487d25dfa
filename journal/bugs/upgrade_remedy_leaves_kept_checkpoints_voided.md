# A rewind that 0.5.0 undid left kept checkpoints voided

**Found by:** the tester of the operator's tools, a model, with `upgrade_remedy_leaves_kept_checkpoints_voided`.

**How it showed:** `recover` said that all agreed, and backups lacked the steps of `keep_every`.

**Cause:** It took back only the chain of the last checkpoint.

**Fix:** It takes back each voided checkpoint that was kept for good, if the last entry that went back past it went on to a checkpoint of its history.

**Test:** `tests/frozen/test_saved_chains.py`: `test_recover_takes_back_what_the_undoing_of_a_rewind_left_voided`.

**Cost:** None.
