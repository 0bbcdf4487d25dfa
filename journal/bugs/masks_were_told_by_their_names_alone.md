# Masks were told by their names alone

**Found by:** a model tester, who ran the last release and this one on the same input.

**How it showed:** `completion_mask` was dropped if the table also had `completion_input_ids`. A list of words in `topic_labels` was refused as a mask.

**Cause:** The longest prefix of a name chose its owner, and nothing looked at the value.

**Fix:** A plain name is never split. A flag, a number or a list of words is no mask.

**Test:** `tests/data/text/test_token_lists.py`.

**Cost:** None.
