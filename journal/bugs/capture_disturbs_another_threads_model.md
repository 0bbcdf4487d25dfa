# A capture and another thread's transformers model disturb each other

**Found by:** a model tester of the fixes to models, as a lead with no script.

**How it showed:** While another thread ran a Llama of transformers, two of four jobs were refused with a `TypeError` from the package `kernels`.
That thread got the same error in 3 of 315 passes. One that also asked for hidden states got other results in 3 of 630.

**Cause:** `torch.export` sets `is_compiling()` for the whole process. `kernels` and transformers then keep the state of all threads in one variable.

**Fix:** During an export, `is_compiling()` is true only in its thread, and not for those two packages' variable. Beside eight jobs,
all 1,186 passes of the other thread were then right, and each job had the graph of one made alone.

**Test:** The last two of `tests/models/pytorch/test_callers.py`.

**Cost:** samebits replaces a function of PyTorch while it exports, and knows that variable's class by its name.
