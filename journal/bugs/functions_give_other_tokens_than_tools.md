# `functions` gave other tokens than `tools`

**Found by:** a model, testing the `connectors` part, with `connectors/functions_give_other_tokens_than_tools`.

**How it showed:** The prompt had bare schemas.

**Cause:** The field was only renamed.

**Fix:** Each schema gets its wrapper.

**Test:** `tests/data/test_random_chats.py`: `test_any_form_has_the_text_of_transformers_and_whole_answers`.

**Cost:** Such chats get other tokens when they are prepared again.
