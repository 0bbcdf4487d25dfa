# A dataset whose records point back at it hung the ranks

**Found by** a tester of the fixes to data, a model: `data/dataset_whose_records_point_back_at_it_hangs`.

**How it showed.** A class that opens obstore in `__setstate__` hung for good, if it had a list of 1,000 or more records that each held the dataset.

**Cause.** Long lists are shared by the ranks, so the process that forks them unpickles those. Through the records it [made the dataset too](obstore_in_setstate_hangs_the_ranks.md).

**Fix.** A list that leads back to the dataset is unpickled with it, in each rank. Only the dataset itself is looked for, not another of its parts.

**Test.** `tests/data/test_easy_mistakes.py`: `test_no_dataset_is_unpickled_before_the_ranks_are_forked`.

**Cost.** Each rank has its own copy of such a list. A class's long lists are pickled once more when it is sent.
