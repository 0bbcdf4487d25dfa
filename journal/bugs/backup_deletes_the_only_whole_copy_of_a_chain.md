# `backup` deleted the only whole copy of a chain

**Found by:** a model, testing the `store` part, with `backup_deletes_the_only_whole_copy_of_a_chain`.

**How it showed:** An increment was set aside in the run for one lost file. Its chain then went from the run and from the copy.

**Cause:** The log accounts only for the chains of kept and voided increments.

**Fix:** The sweep, `prune` and `backup` share one deleter, which spares what any remaining manifest is built on. The fold is unchanged, so old logs read as before.

**Test:** `tests/store/test_lasting_chains.py`: `test_an_increment_that_was_set_aside_keeps_its_chain`.

**Cost:** Such a chain takes space until the user deletes the increment's folder.
