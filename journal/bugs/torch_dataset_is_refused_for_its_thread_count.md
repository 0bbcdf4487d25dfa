# A dataset whose rows depend on its threads was refused

**Found by** testers of the fixes to ranks, models: `ranks/torch_dataset_is_refused_for_its_thread_count`, `ranks/numpy_dataset_is_refused_for_its_thread_count` and
`ranks/reference_run_on_a_torch_dataset_no_longer_resumes`.

**How it showed.** A class that takes a long mean in PyTorch, or multiplies matrices in NumPy, had other rows in the script than in a rank. `train` refused it, for a
stored run too. In 0.3.0 it trained, to other bits than `train_reference`.

**Cause.** Ranks have one thread, and those sums depend on the count.

**Fix.** A class is read with one thread in every pool, in every process. A first fix did that for all runs, and was undone: a run that `train_reference` began in 0.3.0
resumed to other bits, in silence. So a run now records `callers_rows`, the datasets that it still reads as 0.3.0 did. A new run has none, and a fork has its parent's.
A run without the key is read as before, unless ranks began it and a new process finds other rows than the script does. That process is needed because a
dataset's module may set its own count.

A run that the reference began on such rows goes on only in the reference, and replays only with `plain`. Ranks refuse it, and say so.

**Test.** `tests/frozen/test_callers_rows.py`, and in `tests/training/test_inherited.py` `test_a_dataset_has_one_thread_of_pytorch_wherever_it_is_read` and the same for BLAS.

**Cost.** A dependency, threadpoolctl, and a key in a script's sources. A class is hashed with one thread. An earlier release's run on a class starts one more process at each command.
