# Chats with long prompts were cut at their end token

**Found by:** a model, testing [the fix for filtering masks](mask_that_filters_documents_is_taken_for_chats.md), with `chats_with_long_prompts_are_cut_at_their_end_token`.

**How it showed:** Chats of several rounds that train only on the last answer passed with `documents = TOKEN`, so no answer saw its question.

**Cause:** I took over four parts without targets for a filter's work. The check passed what it couldn't recognize.

**Fix:** It refuses again, unless the mask shows that it is a filter's.

**Test:** `tests/data/test_filtering_masks.py`: `test_turns_are_refused_with_advice_that_works`.

**Cost:** A filter that keeps only a few scattered documents is refused, and needs a file of boundaries.
