# A bit that flipped in a shard's copy gave a committed checkpoint that was damaged

**Found by:** a lead of a tester of the record under faults, a model, who twice saw `verify` call a new checkpoint damaged after flipping a weight's bytes in a rank. It has no script, so that this was their cause is inferred.

**How it showed:** A copy that changed after its checksums were taken was written, and reported as saved.

**Cause:** Nothing looked at the copy again, though it can wait long for a slow store.

**Fix:** It is checked against its checksums once it is written. A difference is a corrupted weight like any other.

**Test:** `tests/store/test_flipped_draft.py`.

**Cost:** Each shard is hashed once more, in the background.

With [the check after scoring](flipped_weight_reaches_a_committed_held_out_loss.md), it costs less than the runs' spread. 100 steps that saved and scored every second step took
29.8 s (29.0 to 32.2) at 9edd4d3 and 29.1 s (28.4 to 30.5) at f05778a. Those are medians of three alternated runs of `examples/tiny.toml` with `dim` 512, `ffn` 1536 and
4 layers, on 4 hosts of 2 ranks on one 32-core AMD EPYC machine.
