# A tool's result was encoded twice

**Found by:** a model, testing the `connectors` part, with `connectors/tool_result_is_encoded_twice`.

**How it showed:** An object became a quoted string under templates that apply `tojson`.

**Cause:** The normal form made text of it first.

**Fix:** The template gets the value, with marks inside it. It gets the text only if it would fail, drop the value, or write Python's notation. The property test showed that marked numbers must pass `is number`.

**Test:** `tests/data/test_random_chats.py`: `test_any_form_has_the_text_of_transformers_and_whole_answers`.

**Cost:** Such chats get other tokens when they are prepared again. A chat with such values is rendered at least three more times.
