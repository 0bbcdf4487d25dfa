# Small or scattered held-out rows passed

**Found by:** the project's own list of known issues.

**How it showed:** Every fifth row of a training file was accepted as held-out data, and so was one row of a large file.

**Cause:** Only a sample of the training windows was looked up, and only 16 matches were compared.

**Fix:** Held-out rows are cut into passages, and all training tokens are searched for each (`data/passages.py`). Every 50th file of Python's library, as bytes, was refused while it was left in the training file, and passed once it was taken out, in three of three splits.

**What failed:** "Most passages are found" refused short texts under one licence, so the longest shared stretch doesn't count towards the half.
A passage takes 64 targets that don't repeat, or it would be a common prompt with one digit, which is found by chance.

**Left as it is:** Shorter shared texts, and a set of which under half is shared, can't be told from a corpus's own duplicates.

**Test:** `tests/data/test_held_out_slices.py`.

**Cost:** New training or held-out data costs another read of the whole training data, in a bucket too. Starting hosts divide it, but `fork` and `amend` do it alone.
On 200 million cached tokens it took 0.3, 0.3 and 2.0 s, with 2,000, 100,000 and 5 million held-out tokens.
