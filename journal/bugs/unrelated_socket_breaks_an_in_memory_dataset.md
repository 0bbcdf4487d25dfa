# An unrelated socket broke some datasets in memory

**Found by** a tester of the fixes to ranks, a model: `ranks/unrelated_socket_breaks_an_in_memory_dataset`. The fix for shared offsets caused it.

**How it showed.** A wrapper with `__getattr__`, or a ctypes pointer, ended in a rank's traceback.

**Cause.** Any connection of the process made ranks pickle the dataset, and only two kinds of failure were expected.

**Fix.** Each rank makes the dataset anew if any part of it has its own way to pickle, whatever the process has open. If that fails, the rank reads the one that it inherited.

**Test.** `tests/training/test_inherited.py`: `test_a_dataset_that_is_only_forked_gives_the_bits_of_one_rank`.

**Cost.** None.
