# A bit that flipped in a shard's copy gave a committed checkpoint that was damaged

**Found by:** a lead of a tester of the record under faults, a model, who twice saw `verify` call a new checkpoint damaged after flipping a weight's bytes in a rank. It has no script, so that this was their cause is inferred.

**How it showed:** A copy that changed after its checksums were taken was written, and reported as saved.

**Cause:** Nothing looked at the copy again, though it can wait long for a slow store.

**Fix:** It is checked against its checksums once it is written. A difference is a corrupted weight like any other.

**Test:** `tests/store/test_flipped_draft.py`.

**Cost:** Each shard is hashed once more, in the background.
