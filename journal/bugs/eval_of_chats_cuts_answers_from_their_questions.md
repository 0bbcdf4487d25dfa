# `eval` cut chats' answers from their questions

**Found by:** the clients' tester, a model, with `eval_of_chats_cuts_answers_from_their_questions`. Release 0.5.0 has it.

**How it showed:** A file of chats had a loss of 0.66, and 0.0013 once prepared.

**Cause:** `eval` made one stream of them, and cut that into rows.

**Fix:** Each chat gets a row of its own, or several if it is longer, so every target is scored.

**Test:** `test_chats_are_scored_as_if_prepared_one_to_a_row`.

**Cost:** Padding is computed, and the loss of such a file differs from 0.5.0's.
