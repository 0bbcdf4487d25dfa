# Start tokens were cut off in padded rows

**Found by:** a model, testing the `connectors` part, with `connectors/start_token_is_cut_off_in_padded_rows`.

**How it showed:** No text saw its start token under `documents = TOKEN`.

**Cause:** Padding parts the pairs of tokens by which starts are recognized.

**Fix:** New data is refused if its rows without their padding show starts. `documents = true` reads it rightly. Another guess would have needed a third stored rule.

**Test:** `tests/data/test_new_files.py`: `test_no_token_parts_a_text_from_its_start_or_its_prompt`.

**Cost:** Such data must be prepared with `--pack`.
