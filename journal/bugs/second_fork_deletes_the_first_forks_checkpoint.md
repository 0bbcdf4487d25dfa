# A fork that failed deleted the same fork's checkpoint

**Found by:** a model, testing the `store` part, with `store/second_fork_deletes_the_first_forks_checkpoint`.

**How it showed:** The same `fork` ran twice. The slow one found the parent's shard gone, and deleted the shards that
the other had committed.

**Cause:** It cleaned up by name, since shards with no log would have blocked a later start in that place.

**Fix:** A failed fork deletes nothing, and its shards block no start. The next run there sweeps them. Looking for a log
before deleting would have left a race.

**Test:** `tests/store/test_restores.py`: `test_a_fork_that_fails_deletes_nothing_of_the_same_fork`.

**Cost:** A failed fork's shards stay until something trains in that place.
