# Ranks shared a dataset's scratch file

**Found by** a tester of the fixes to ranks, a model: `ranks/ranks_share_a_datasets_scratch_file`.

**How it showed.** Three ranks staged rows in one temporary file or mapping, and had other digests than one, in silence.

**Cause.** A dataset was renewed only if the process had a connection.

**Fix.** Each rank makes the dataset anew if any part of it has its own way to pickle, whatever the process has open. If that fails, the rank reads the one that it inherited. A dataset that keeps such a file, doesn't leave it out of its state, and states its own `fingerprint` still shares it unseen.

**Test.** `tests/training/test_inherited.py`: `test_a_dataset_that_is_only_forked_gives_the_bits_of_one_rank`.

**Cost.** Each rank has its own copy of such a dataset's small parts.
