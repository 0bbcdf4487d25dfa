# Masks in several folders were paired wrongly

**Found by** a tester of the fixes to data, a model: `data/masks_in_several_folders_are_paired_wrongly`.

**How it showed.** `tokens/de/part-N.npy` and `tokens/en/part-N.npy` got other shards' masks from `masks/`, with code 0.

**Cause.** Both earlier fixes paired files by their names alone, and repeated names fell back to the sorted order.

**Fix.** They are also paired by their paths below the folder that each list has in common.

**Test.** `tests/data/test_right_tokens.py`: `test_masks_in_several_folders_go_to_their_own_shards`.

**Cost.** None.
