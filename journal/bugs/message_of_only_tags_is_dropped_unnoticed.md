# A dropped message of only tags passed

**How it showed:** A template skipped a tool's result, `<weather temp="22"/>`, and the answer was trained without it.

**Cause:** Marks go inside a text's tags, and a message with nothing else was never looked for.

**Fix:** Every message must show its marks, unless it is an empty answer or system text. The words in its tags must be in the chat's text too, since a template may drop only the unmarked form.

**Test:** `tests/data/text/test_turns.py`: `test_a_dropped_message_without_words_is_a_bad_line`.
