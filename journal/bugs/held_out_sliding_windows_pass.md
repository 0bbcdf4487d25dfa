# Held-out sliding windows of a trained text passed

**Found by:** the project's own list of known issues, and reproduced by a model developer.

**How it showed:** A held-out table whose rows were windows of a training text, each a token later than the last, was accepted. So was a random tenth of such windows, with the rest trained on.

**Cause:** A passage that a held-out file repeats over four times is taken for a common prompt, and isn't looked for. Sliding windows repeat every passage.

**Fix:** If most rows begin inside another row, and most passages repeat, only every fourth row is looked for, and so on until they don't. Rows with a common prompt begin alike, and not inside each other, so they are searched as before.

**Test:** `test_sliding_windows_of_a_trained_text_are_refused` and the next, in `tests/data/test_held_out_slices.py`.

**Cost:** One more pass over the indexed tokens of a held-out table, at a start with new data. It was not timed.
