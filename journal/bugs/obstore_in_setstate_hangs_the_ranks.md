# A dataset that used obstore in `__setstate__` hung the ranks

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** The job took no step.

**Cause.** The process that forks the ranks unpickled the dataset. That started the library's threads, which a fork doesn't have.

**Fix.** A dataset that says how to pickle it travels as bytes beside its data, and is unpickled at its first use. Ranks still share the data.

**Test.** `tests/data/test_easy_mistakes.py`: `test_no_dataset_is_unpickled_before_the_ranks_are_forked`.

**Cost.** None.
