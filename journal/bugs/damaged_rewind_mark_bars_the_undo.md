# A flipped bit in a rewind's mark barred its undoing

**Found by:** a model, testing the `store` part, with `damaged_rewind_mark_bars_the_undo`.

**How it showed:** `recover --step` refused a whole checkpoint as wrong.

**Cause:** A fix brought this. Marks now have content, and one that didn't decode was taken for a void's.

**Fix:** One that has either of two keys of a rewind's mark is a rewind's.

**Test:** `tests/store/test_undone_rewinds.py`: `test_a_flipped_bit_in_a_mark_bars_no_undoing`.

**Cost:** None.
