# Some unused files are never deleted

**Found by:** a model that read the code (K63).

**How it showed:** The frozen weights of a failed first save, and a feed's unused rows, take space for good.

**Cause:** They are named by their bytes, so a later writer may be about to rely on the very same file.

**Fix:** A generation's first sweep deletes the frozen shards that no manifest names, and the rows of saved steps for which the log has others. A file must be older than the last checkpoint, which spares a restore under way, and the log must have no later generation.

**Open:** Only the last two groups of a thousand steps are listed, so unused rows stay if the next generation lasts longer than that. A tester of the fix saw that. Looking further back needs a reader of the log that holds no records, which has not been tried.

**Why the rest stays:** Checkpoints that a rewind or a void gave up, and the rows that led to them, are kept on purpose: `recover --step`, `fork` and `export` take them. Checkpoints that 0.3.0 saved behind a link carry no sign of their owner, and a copy of the run with the same link has the very same log. Deleting them could take the other's only checkpoint, so `prune` names them and leaves them.

**Test:** `tests/store/test_leftovers.py`. It has an expected failure for a long generation. For the link, an expected failure of `test_checkpoints_from_before_a_link_go_when_they_are_retired` in `tests/store/test_sweep.py`.

**Cost:** One listing for each generation, and three more with a feed.
