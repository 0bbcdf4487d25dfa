# Two runs in threads of one script read their classes with several threads

**Found by** a tester of the fixes to data, a model: `data/two_jobs_in_threads_undo_each_others_one_thread`.

**How it showed.** Each run of `train_reference` had other bits than it had alone.

**Cause.** The count of BLAS threads is the whole process's, and the first to end a read restored it. Besides, threadpoolctl 3.8 lets only one Python thread set OpenBLAS's, and ignores the others in silence.

**Fix.** Threads take turns to read, and each takes over that right. The lock alone was tried first, and wasn't enough.

**Test.** `tests/data/test_threads.py`.

**Cost.** Threads of one process don't read classes side by side.
