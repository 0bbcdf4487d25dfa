# A job that couldn't be unpickled got no refusal

**Found by** a model tester of the fixes to models, as a lead with no script.

**How it showed.** With a dataset whose `__getattr__` delegates to an attribute, `train` ended with "exited with code 1". A model that tested as a researcher got the same from an `lru_cache` in a script (`dataset_with_lru_cache_ends_in_a_traceback`).

**Cause.** Unpickling asks the empty object for `__setstate__`, which recurses. The new interpreter failed before it could report anything.

**Fix.** It reports any failure to unpickle, with the traceback and advice.

**Test.** `tests/training/test_spawn.py`: `test_and_so_is_one_that_cant_be_unpickled`.

**Cost.** None.
