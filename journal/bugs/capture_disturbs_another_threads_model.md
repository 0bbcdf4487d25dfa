# A capture and another thread's transformers model disturb each other

**Open.**

**Found by:** a model tester of the fixes to models, as a lead with no script.

**How it showed:** While another thread ran a Llama of transformers, two of four jobs were refused with a `TypeError` from the package `kernels`.
That thread got the same error in 3 of 315 passes. Its other results were right.

**Cause:** `torch.export` sets `is_compiling()` for the whole process. `kernels` then keeps the state of all threads in one variable.

**Fix:** None. Another capture would save the job, but not the other thread. samebits' lock can't hold a thread of the user's, and a module
with closures or hooks can't be sent to another process. The failure is loud, and the job can be made again.

**Test:** The last of `tests/models/pytorch/test_callers.py`, which is expected to fail.

**Cost:** None.
