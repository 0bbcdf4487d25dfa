# A mask that filters documents is taken for that of chats

**Found by:** a model, testing the fixes of data, with `mask_that_filters_documents_is_taken_for_chats`.

**How it showed:** A new run with `documents = TOKEN`, whose mask dropped 40% of the documents, was refused. 0.5.0 trained it. The advice, `prepare --pack`, is of no use for one's own tokens.

**Cause:** `_require_prompts_kept` took every part without a target for a prompt.

**Fix:** Such a mask passes if it shows that it is a filter's: parts with targets follow each other about as often as by chance, and begin with a target. Answers don't, and `prepare` never filters.
One that keeps no neighbours can't be told from chats, and is still refused. The refusal now names the file of boundaries that `documents = true` reads.

My first rule asked for one to four prompts before each answer, and [let longer ones through](chats_with_long_prompts_are_cut_at_their_end_token.md).

**Test:** `tests/data/test_filtering_masks.py`.

**Cost:** Chats without headers pass if they are mixed with many plain texts in one file.
