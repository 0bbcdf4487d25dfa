# `--overwrite` deleted the last copy of a tokenizer

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/overwrite_deletes_the_last_copy_of_the_tokenizer`).

**How it showed:** With the run's tokenizer gone, the new export had none, and removed the earlier export's.

**Cause:** A tokenizer that can't be read is left out with a note.

**Fix:** That is refused if it would remove one, with the advice to name it in `--tokenizer`.

**Test:** `tests/exporting/test_received.py`.

**Cost:** None.
