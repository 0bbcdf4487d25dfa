# A fork took retyped tokens for new data

**Found by** the tester of the operator's tools, a model: `operator/fork_holds_out_retyped_training_tokens`.

**How it showed.** Written again as uint32, the training file could be held out, or trained on from row 0.

**Cause.** A file was known by hashes of the bytes at its ends.

**Fix.** The new file's ends are also hashed in each other width. Recording hashes of values was rejected, since stored runs have only those of bytes.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_fork_knows_trained_tokens_in_any_type`.

**Cost.** A fork reads 4 MiB of each new file, not 512 KiB.
