# A fork couldn't be replayed through a parent that had lost its head (K57)

**Found by:** a model, testing the `operator` part, with `fork_cannot_be_replayed_through_a_restored_parent`.

**How it showed:** `replay --from 1` said that it was not the parent.

**Cause:** A parent was known only by its head at the fork.

**Fix:** Otherwise its spec and the origin's digest identify it.

**Test:** `tests/store/test_restored_amendments.py`: `test_a_fork_replays_through_a_parent_that_has_lost_its_head`.

**Cost:** None.
