# Documents' first tokens were trained

**Found by:** a model, testing the clients, with `packed_documents_first_tokens_are_trained_if_the_mask_is_unread`.

**How it showed:** A model that read `documents` but no `mask` wasn't refused.

**Cause:** Tokens without a mask file were taken to hide no target.

**Fix:** That holds only without `documents`.

**Test:** `tests/data/test_unread_masks.py`: `test_the_mask_of_documents_first_tokens_must_be_read`.

**Cost:** Such a model must read the mask in a new run.
