# The middle of an answer was dropped

**Found by:** a model, testing the `connectors` part, with `connectors/middle_of_an_answer_is_dropped_unnoticed`.

**How it showed:** A template cut out all between two `</think>` tags.

**Cause:** Only the marks at a text's ends were looked for.

**Fix:** All words of an answer must stand between its marks, in order, and those of its calls' arguments within its turn.

**Test:** `tests/data/test_random_chats.py`: `test_a_chat_is_bad_if_the_template_drops_part_of_an_answer`.

**Cost:** Such a chat is a bad line.
