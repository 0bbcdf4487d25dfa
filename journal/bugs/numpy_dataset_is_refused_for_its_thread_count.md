# A dataset that multiplies matrices with NumPy is refused for its threads

**Open.**

**Found by** a tester of the fixes to ranks, a model: `ranks/numpy_dataset_is_refused_for_its_thread_count`.

**How it shows.** A class that applies a filter bank has other rows in a script with four BLAS threads than in a rank with one. So `train` refuses it, a stored run too,
and `train_reference` gives other bits than `train`, as it did in 0.3.0.

**Cause.** [The fix for PyTorch's threads](torch_dataset_is_refused_for_its_thread_count.md) doesn't reach BLAS.

**What was done.** The refusal names a way on, `OPENBLAS_NUM_THREADS=1`. The fix is to limit every thread pool in `one_thread`, with threadpoolctl. That hasn't been tried.

**Test.** `tests/training/test_inherited.py`: `test_a_dataset_has_one_thread_of_blas_wherever_it_is_read`, an expected failure.
