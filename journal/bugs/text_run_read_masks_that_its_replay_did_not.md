# A run on text read masks that its replay didn't

**Found by:** a model tester, who ran the last release and this one on the same input.

**How it showed:** A new run with `kind = "text"` on `chosen_input_ids` could not be replayed, and an earlier release's run on that file was refused with its config.

**Cause:** New data is read with more masks than a stored run's, and a record doesn't say which reading it had.

**Fix:** A table of tokens is read both ways, and refused for a new run if they differ. A stored run then gets its own reading.

**Test:** `tests/data/text/test_token_lists.py`.

**Cost:** Such a table is read twice at a start. One with such masks needs `prepare`.
