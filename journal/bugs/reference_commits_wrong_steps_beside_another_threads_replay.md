# The reference committed wrong steps beside another thread's replay

**Found by:** a model that tested the arithmetic
(`arithmetic/reference_commits_wrong_steps_beside_another_threads_replay`).

**How it showed:** `train_reference` on `avx2` saved other digests than it does alone, or ended with a MemoryError,
while a second thread replayed another run on `avx512bf16`.

**Cause:** The instruction set was one value for the process. An operand was packed under one set and multiplied under
another, which reads other words.

**Fix:** In a user's process, a piece of work sets its own thread's instruction set, and puts it back (`machine.using`).
Only a rank's process still chooses for all its threads. Making the reference take the kernels' lock would have been
shorter, but a feed's threads that call a loaded model would then wait for the whole run.

**Test:** `tests/api/test_instruction_sets.py`.

**Cost:** One read of a thread's variable in each kernel's call, which was not measured.
