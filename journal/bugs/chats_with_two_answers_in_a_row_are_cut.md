# Chats with two answers in a row were cut

**Found by:** a model, reviewing the fixes to feeds and data, with `chats_with_two_answers_in_a_row_are_cut`.

**How it showed:** They passed with `documents = TOKEN`.

**Cause:** [My test for a filter](mask_that_filters_documents_is_taken_for_chats.md) assumed that no answer follows another.

**Fix:** A mask whose kept parts mostly begin with a header is never taken for a filter's. Without headers, neighbours must be as common as by chance, within three deviations.

**Test:** `tests/data/test_filtering_masks.py`: `test_turns_are_refused_with_advice_that_works`.

**Cost:** Prompts with answers, of which a filter drops over a third, need a file of boundaries.
