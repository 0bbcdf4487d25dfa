# Held-out slices passed when joined or padded

**Found by:** a model, reviewing the fixes to feeds and data, with `held_out_slices_pass_when_joined_or_padded`.

**How it showed:** Two slices of a training file in one held-out file passed, and so did one with padding after it.

**Cause:** Files had to agree until one ended.

**Fix:** A file also counts if its 16 best matches hold nine tenths of its distinct windows. Any long equal stretch would refuse published corpora for one duplicate book. The limit of 16 also spares a read for each copy of a common prompt.

**Test:** `tests/data/test_held_out_slices.py`.

**Cost:** None. [Scattered rows](small_or_scattered_held_out_rows_pass.md) came later.
