# Masks of other names were ignored

**Found by:** a model tester.

**How it showed:** Beside tokens, `label_mask`, `chosen_labels` and datatrove's `.ds.loss` had no effect, so prompts and padding were trained on. `eval --mask` was ignored for a table with labels.

**Cause:** Only a fixed list of names was looked at.

**Fix:** A field whose name ends in mask or labels is used or refused. A prefix says whose it is. Stored runs read their files as before.

**Test:** `tests/data/text/test_token_lists.py`.

**Cost:** A table with an unrelated mask beside its tokens must drop that column. A row whose labels are null still has every token as a target.
