# One bad first line made every chat bad

**Found by:** a model, testing the `connectors` part, with `connectors/one_bad_first_line_makes_every_chat_bad`.

**How it showed:** With `--skip-bad`, the output was the string "N/A".

**Cause:** The first document decided the kind of all.

**Fix:** Most of the first group decide, and the command is refused if the other kind turns out to be most of all.

**Test:** `tests/data/test_whole_inputs.py`: `test_one_text_before_the_chats_is_the_bad_line`.

**Cost:** The first 512 Ki characters are decoded twice.
