# A mask that filters documents is taken for that of chats

**Found by:** a model, testing the fixes of data, with `mask_that_filters_documents_is_taken_for_chats`.

**How it showed:** A new run with `documents = TOKEN`, whose mask dropped 40% of the documents, was refused. 0.5.0 trained it. The advice, `prepare --pack`, is of no use for one's own tokens.

**Cause:** `_require_prompts_kept` took every part without a target for a prompt.

**Fix:** Parts must also take turns: over three quarters of the answers follow one to four parts without targets. A filter that drops documents at random gives at most 54%, whatever its rate.
A mask that drops exactly every other document can't be told from chats, and is still refused. The refusal now names the file of boundaries that `documents = true` reads.

**Test:** `tests/data/test_filtering_masks.py`.

**Cost:** Chats without headers pass if they are mixed with many plain texts in one file.
