# Skipping the entry of a prune brought its checkpoint back

**Found by:** a model, testing the `operator` part, with `operator/skip_damaged_revives_a_deleted_checkpoint`.

**How it showed:** `verify` gave code 3 for ever, and a replay that would start at that checkpoint failed.

**Cause:** The skip took the last certain state as it was, though the lost entries may have retired some of its
checkpoints.

**Fix:** If the log's last entries are lost, checkpoints that lack a file move to the state's `damaged`. They aren't
just dropped, since the sweep would then delete them if they were restored.

**Test:** `tests/store/test_restores.py`: `test_skipping_the_entry_of_a_prune_doesnt_bring_its_checkpoint_back`.

**Cost:** None.
