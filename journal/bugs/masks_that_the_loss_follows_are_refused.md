# Models of your own were refused for fields that they didn't need

**Found by** the model tester of these fixes to data: `masks_that_the_loss_follows_are_refused`.

**How it showed.** A loss on a slice or under a fixed mask, a large mask of ones, and a tied head without attention.

**Cause.** The [check of unread fields](own_model_ignores_a_mask_or_documents.md) refused whatever it couldn't follow, as it does for an import.

**Fix.** Your own model is refused only for a hidden target that its cross-entropy is seen to count, and for `documents` only if it multiplies two tensors of the batch.

**Test.** `tests/data/test_unread_masks.py`: `test_a_loss_may_follow_the_mask_in_its_own_way` and the two after it.

**Cost.** An unread mask passes if the model has no cross-entropy of all its targets, and [its parts don't show the slip](chunked_loss_drops_the_mask_again.md).
