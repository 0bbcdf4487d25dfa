# An end token in a call cut its targets short

**Found by:** a model, testing the `connectors` part, with `connectors/end_token_in_a_tool_call_cuts_its_targets_short`.

**How it showed:** The rest of the call and its real end were not trained. An answer that ends in `</s></b>` had the same fault.

**Cause:** The search for the end began behind the call's name, or before the text's last tags.

**Fix:** End tokens in arguments get marks, and the search begins behind those and the tags. The first version missed marks that a template escapes.

**Test:** `tests/data/test_random_chats.py`: `test_any_form_has_the_text_of_transformers_and_whole_answers`.

**Cost:** Such chats get another mask when they are prepared again.
