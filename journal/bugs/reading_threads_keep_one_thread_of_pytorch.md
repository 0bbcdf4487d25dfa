# A thread that read beside another kept one thread of PyTorch

**Found by** a model tester of the fixes to data, as a lead with no script. No release has it.

**How it showed.** After two threads had read dataset classes at once, `torch.get_num_threads()` stayed 1 in the second.

**Cause.** At its first use of PyTorch, a thread takes the last count that any thread set. That was the first read's limit, so there seemed to be nothing to restore.

**Fix.** Such a thread gets the count from before that read, also when it only makes a dataset, whose first row is read with no limit (`reading_threads_still_keep_one_thread`). One that first uses PyTorch during a read, and reads nothing itself, still takes 1: no other thread can set its count.

**Test.** `tests/data/test_threads.py`: the last two tests.

**Cost.** None.
