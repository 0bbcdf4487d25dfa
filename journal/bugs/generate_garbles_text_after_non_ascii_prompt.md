# A completion was all U+FFFD after some prompts

**Found by:** a model that tested as a researcher (`researcher/generate_garbles_text_after_non_ascii_prompt`).

**How it showed:** The tokens were right, the text was lost, and `--stop` was missed.

**Cause:** The context for decoding could begin inside a character, and the library gives up a whole run of byte tokens
for one invalid byte. A completion that ended inside a character did the same.

**Fix:** `decode` replaces only the invalid bytes, before the library sees them.

**Test:** `tests/inference/test_as_trained.py`.

**Cost:** None.
