# Text parts were glued together

**Found by:** a model, testing the `connectors` part, with `connectors/text_parts_are_glued_together`.

**How it showed:** Two parts ran into one word where the template would have parted them.

**Cause:** The normal form joined them first.

**Fix:** As for [a tool's result](tool_result_is_encoded_twice.md), the template gets the parts if it can write them.

**Test:** `tests/data/test_random_chats.py`: `test_any_form_has_the_text_of_transformers_and_whole_answers`.

**Cost:** Such chats get other tokens when they are prepared again.
