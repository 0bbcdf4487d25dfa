# The middle of a training file could be held out

**Found by:** the project's own list of known issues.

**How it showed:** A slice of a training file was accepted as held-out data, so every scored row was trained on.

**Cause:** Files were paired only by their first and last tokens.

**Fix:** Every window of 64 tokens in the held-out files' first 4 Mi is indexed, and evenly spread windows of the training data are looked up. A match gives a shift, and the old rule then decides: the files must agree
until one of them ends. So a licence or a duplicate document inside both is no leak. A window that repeats in its file is left out, or padding and the cycles of toy data would match everywhere.

A slice between two windows was missed, so [a search of all tokens](small_or_scattered_held_out_rows_pass.md) has replaced them.

**Test:** `tests/data/test_held_out_slices.py`.

**Cost:** A first start on 200 million tokens took 4.1, 0.8 and 1.3 s for this check, with 2,000, 100,000 and 5 million held-out tokens.
