# A host that never joined said that nothing is saved

**Found by:** the tester of `history`, a model, with `history/host_that_leaves_at_its_start_says_nothing_is_saved.py`.

**How it showed:** A host that started with a notice said so of a run with checkpoints.

**Cause:** The last look at the log only ever lowered the agents' numbers.

**Fix:** If the log doesn't keep the checkpoint that the agents name, the outcome is the log's.

**Test:** `tests/cluster/host/test_last_line.py`.

**Cost:** none.
