# Small or scattered held-out rows passed

**Fixed in 0.7.0** for texts that have an end token, by [measuring what matches cover](../leaks-by-coverage.md). Short texts without one are [a limit](../../docs/reference/known-issues.md#what-samebits-cant-detect). The rest of this page is from before that.

**Found by:** the project's own list of known issues.

**How it showed:** Every fifth row of a training file was accepted as held-out data, and so was one row of a large file.

**Cause:** Only a sample of the training windows was looked up, and only 16 matches were compared.

**Fix:** Held-out rows are cut into passages, and all training tokens are searched for each (`data/passages.py`). Every 50th file of Python's library, as bytes, was refused while it was left in the training file, and passed once it was taken out, in three of three splits.

**What failed:** "Most passages are found" refused short texts under one licence, so the longest shared stretch doesn't count towards the half.
A reviewer's shared contexts with new questions were refused, so rows without a target don't count.
A passage takes 32 or 64 targets that don't repeat, or it would be a common prompt with one digit, which is found by chance.

**What stayed open:** Shuffled texts of under two passages, in a stream or packed, and rows of under 16 tokens. I tried passages of 16 tokens, which found texts of 40, but feared refusing sound splits of templated data, with no way around.
A text can also be missed if the training data has it only in short rows that overlap. [Held-out rows that overlap](held_out_sliding_windows_pass.md) are now found.

**Test:** `tests/data/test_held_out_slices.py`.

**Cost:** New training or held-out data costs another read of the whole training data, in a bucket too. Starting hosts divide it, but `fork` and `amend` do it alone.
On 200 million cached tokens it took 0.3 to 2.7 s, with 2,000 to 5 million held-out tokens.
