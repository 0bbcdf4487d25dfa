# A copy of a training file could be held out

**Found by** a tester of the fixes to data, a model: `data/copy_of_a_training_file_is_held_out`. The compressed copy was a lead of the same tester.

**How it showed.** A new run took a byte copy of one of its training shards as its held-out file, and a fork took the `.gz` of a text that it had trained on. The held-out loss was then a training loss.

**Cause.** A new run compared inodes. A fork compared samples of content, but of the compressed bytes.

**Fix.** A new run, a fork and an amendment refuse held-out rows of a file that has every sample of a training file, in any token type. A file that only begins alike passes.
A compressed file's samples are those of its text. Stored runs go on.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_copy_of_a_training_file_is_not_held_out` and the two after it.

**Cost.** Compressed text is unpacked a few more times at a run's start.
