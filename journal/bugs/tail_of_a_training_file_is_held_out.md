# The tail of a training file could be held out

**Found by** a model tester of the fixes to data, as a lead with no script. Release 0.3.0 has it.

**How it showed.** A new run took a file's last tokens as held-out data, and trained on the whole file.

**Cause.** The [search for a file's head](head_of_a_training_file_is_held_out.md) read only from the start.

**Fix.** It also reads from the end. Rows that are split off the training data don't count. [A file's middle](middle_of_a_training_file_is_held_out.md) came later.

**Test.** `tests/audit/test_held_out_apart.py`: `test_nor_is_its_tail`.

**Cost.** A first start with held-out files reads the last row of each training file too. Pairing files by only 64 tokens paired all that end in padding (`padded_shards_slow_the_first_start`).
