# A connection that was opened after row 0 was cut for good

**Found by** a tester of the fixes to ranks, a model: `ranks/connection_opened_after_row_0_is_cut_and_never_remade`. The fix for shared offsets caused it.

**How it showed.** A dataset that followed the guide failed with EBADF, even on one rank.

**Cause.** Whether to renew it was decided at its first read.

**Fix.** Each rank makes the dataset anew if any part of it has its own way to pickle, whatever the process has open. If that fails, the rank reads the one that it inherited.

**Test.** `tests/training/test_inherited.py`: `test_a_dataset_that_is_only_forked_gives_the_bits_of_one_rank`.

**Cost.** None.
