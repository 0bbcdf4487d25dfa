# A copy of a training file can be held out

**Open.**

**Found by** a tester of the fixes to data, a model: `data/copy_of_a_training_file_is_held_out`.

**How it shows.** A new run takes a byte copy of one of its training shards as its held-out file, and its held-out loss is then a training loss.

**Cause.** A new run compares inodes. Only a fork compares samples of content.

**What was considered.** No code has been tried yet. The samples that a run records of its training files could be compared with the held-out files', as a fork does.
That must spare stored runs, and files that only begin alike.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_copy_of_a_training_file_is_not_held_out`, an expected failure.
