# A fork of a fork by 0.2.0 repeated its first data

**Found by** the tester of the store, a model: `store/fork_of_old_fork_repeats_rows`.

**How it showed.** Going back to the first dataset began at its row 0, in silence.

**Cause.** That release recorded neither its ancestors' data nor their counts of rows.

**Fix.** The ancestors are read where the record lacks them, and the fork is refused unless it has `--reshuffle`. Going on from the right row would change how stored specs are placed. If the ancestor is gone, nothing can tell.

**Test.** `tests/audit/test_held_out_apart.py`: `test_an_old_forks_ancestors_are_read`.

**Cost.** None.
