# A loss in chunks or on a slice could ignore the data's mask

**Found by** a second model tester of the fixes to data: `chunked_loss_drops_the_mask_again`.

**How it showed.** Your own model trained on prompts and padding with no message.

**Cause.** The [check](masks_that_the_loss_follows_are_refused.md) followed only one cross-entropy of whole rows.

**Fix.** Any other is refused if nothing masks it, and it has more targets than some row's mask. A smaller one may be on just the targets that count, so it passes.

**Test.** `tests/data/test_unread_masks.py`: `test_so_is_a_loss_in_parts_that_counts_more_targets_than_a_row_has`.

**Cost.** None.

**Open** is a loss whose chunks have too many targets only together (`chunked_loss_drops_a_short_prompts_mask`). No code was tried, for lack of time: it must tell disjoint
chunks from two predictions of the same targets. Its test in the same file is expected to fail.
