# A mask that filters documents is taken for that of chats

**Found by:** a model, testing the fixes of data, with `mask_that_filters_documents_is_taken_for_chats`.

**How it showed:** A new run with `documents = TOKEN`, whose mask dropped 40% of the documents, was refused. 0.5.0 trained it. The advice, `prepare --pack`, is of no use for one's own tokens.

**Cause:** `_require_prompts_kept` takes every part without a target for a prompt.

**Fix:** None yet. At the least, the refusal should name the file of boundaries that `documents = true` reads.

**Test:** `test_documents_without_targets_are_not_taken_for_chats`, expected to fail.
