# A dataset whose rows depend on its threads is refused

**Open.**

**Found by** testers of the fixes to ranks, models: `ranks/torch_dataset_is_refused_for_its_thread_count`, `ranks/numpy_dataset_is_refused_for_its_thread_count` and
`ranks/reference_run_on_a_torch_dataset_no_longer_resumes`.

**How it shows.** A class that takes a long mean in PyTorch, or multiplies matrices in NumPy, has other rows in the script than in a rank. `train` refuses it, for a
stored run too. In 0.3.0 it trained, to other bits than `train_reference`.

**Cause.** Ranks have one thread, and those sums depend on the count. The comparison of 16 rows in each rank now shows that.

**What was tried.** Reading every dataset with one thread of PyTorch mended the first script. It was undone, because a run that `train_reference` began in 0.3.0 then
resumed to other bits, in silence. The refusal now says to run the script with one thread, which gives a stored run of `train` its bits. A whole fix limits every
thread pool, and only for runs that record it.

**Test.** `tests/training/test_inherited.py`: `test_a_dataset_has_one_thread_of_pytorch_wherever_it_is_read`, and the same for BLAS, both expected failures.
