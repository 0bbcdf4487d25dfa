# A dataset that computes with PyTorch was refused for its threads

**Found by** a tester of the fixes to ranks, a model: `ranks/torch_dataset_is_refused_for_its_thread_count`. The comparison of 16 rows in each rank showed it.

**How it showed.** A class that took the mean of a long clip had other rows in the script than in a rank, so its stored run couldn't resume.

**Cause.** Ranks have one thread, and PyTorch's sums depend on the count. So the reference had always differed from the ranks there.

**Fix.** A dataset class is read with one thread of PyTorch everywhere. Another library's threads can still do this, and the job is then refused.

**Test.** `tests/training/test_inherited.py`: `test_a_dataset_has_one_thread_of_pytorch_wherever_it_is_read`.

**Cost.** The script hashes such a dataset's rows on one thread.
