# A class that waits for a thread which reads another class hung

**Found by** the model tester of connectors: `connectors/dataset_that_reads_in_threads_hangs`.

**How it showed.** Its `__getitem__` gave a thread the reading of what `hold_out` had returned for another class, and never returned. 0.3.0 trained.

**Cause.** The counts of threads in PyTorch and BLAS are partly the whole process's, so a read holds a lock while they are set to one.

**Fix.** Only reads that samebits itself asks for take turns. One that a user's own thread asks for shares the limit: it restores its thread's own counts, and the last read
restores the process's. Within a class that is read as 0.3.0 did, an inner class keeps the script's threads too, which it had lost even in the same thread.
The test then showed a race in a rank: of two threads that read a class first, one refused it as changed. That is fixed too.

Letting all reads share the limit was rejected. PyTorch's setter also changes what new threads start with, so two jobs in one script could change each other's rows.

**Test.** `tests/data/test_reading_in_threads.py`.

**Cost.** Each batch of a class walks its thread's stack once. With all fixes since 0.3.0, a row of two numbers took 18.7 µs (18.5 to 20.0) in batches of 64, against 8.3 (7.6 to 9.0), in three alternated runs.
