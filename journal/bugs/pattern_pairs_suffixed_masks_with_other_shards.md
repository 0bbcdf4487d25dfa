# Masks named `part-N_mask.npy` were paired with other shards

**Found by** a tester of the fixes to data, a model: `data/pattern_pairs_suffixed_masks_with_other_shards`.

**How it showed.** Past nine shards the masks sorted otherwise than the tokens, and were paired by position.

**Cause.** The first fix knew only the names that `prepare` writes.

**Fix.** Files are also paired by their names without the word "mask", and then by their numbers. The same pairing now checks a list.

**Test.** `tests/data/test_right_tokens.py`: `test_a_pattern_gives_each_shard_its_own_mask`, `test_a_list_that_sorts_suffixed_masks_otherwise_is_refused`.

**Cost.** None.
