# A class that waits for a thread which reads another class hangs

**Found by** the model tester of connectors: `connectors/dataset_that_reads_in_threads_hangs`.

**How it showed.** Its `__getitem__` gave a thread the reading of what `hold_out` had returned for another class, and never returned. 0.3.0 trained.

**Cause.** The counts of threads in PyTorch and BLAS are partly the whole process's, so a read holds a lock while they are set to one.

**Fix.** **Open.** No code was tried. Threads could share the lock, but each must restore its own OpenMP count, and PyTorch's setter also changes what new threads start with.
That could change another read's bits, which is worse than the hang. A run of 0.3.0 would hang even so, as it reads the two classes with different counts.

**Test.** `tests/data/test_reading_in_threads.py`, an expected failure.

**Cost.** None.
