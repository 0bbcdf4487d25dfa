# `prune` couldn't free a full disk

**Found by:** a model, testing the `operator` part, with `operator/prune_cannot_free_a_full_disk`.

**How it showed:** It ended with 75, and freed nothing.

**Cause:** It must append its entry before it deletes, and the entry needs space.

**Fix:** If the store is full, it deletes the checkpoints that it was asked to first, and then appends the entry. A
reserve file was no answer: a live job takes freed space at once.

**Test:** `tests/store/test_sweep.py`: `test_prune_frees_a_store_that_is_full`.

**Cost:** If it is killed between the two, `verify` names those checkpoints until `prune` is run again.
