# A call was trained with its arguments twice

**Found by:** a model, testing the `connectors` part, with `connectors/tool_call_is_trained_with_its_arguments_twice`.

**How it showed:** The target had both `args` and `arguments`.

**Cause:** The normal form added keys, and removed none.

**Fix:** The key is renamed in place, and ids and indices leave the function.

**Test:** `tests/data/test_random_chats.py`: `test_any_form_has_the_text_of_transformers_and_whole_answers`.

**Cost:** Such chats get other tokens when they are prepared again.
