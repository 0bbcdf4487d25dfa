# Some unused files are never deleted

**Found by:** a model that read the code (K63).

**How it showed:** The frozen weights of a failed first save, and a feed's unused rows, take space for good.

**Cause:** They are named by their bytes, so a later writer may be about to rely on the very same file.

**Fix:** A generation's first sweep deletes the frozen shards that no manifest names, and the rows of saved steps for which the log has others. A file must be older than the last checkpoint, which spares a restore under way, and the log must have no later generation.

At first only the last two groups of a thousand steps were listed, and a tester of the fix saw that rows stayed after a longer generation. Now all are listed, and the log is read back to the first step with two files, holding only the records of such steps.

**Why the rest stays:** Checkpoints that a rewind or a void gave up, and the rows that led to them, are kept on purpose: `recover --step`, `fork` and `export` take them. Checkpoints that 0.3.0 saved behind a link carry no sign of their owner, and a copy of the run with the same link has the very same log. Deleting them could take the other's only checkpoint, so `prune` names them and leaves them.

**Test:** `tests/store/test_leftovers.py`. For the link, an expected failure of `test_checkpoints_from_before_a_link_go_when_they_are_retired` in `tests/store/test_sweep.py`.

**Cost:** One listing for each generation, and with a feed one more for each thousand steps.
