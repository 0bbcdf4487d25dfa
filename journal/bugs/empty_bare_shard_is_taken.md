# An empty bare token shard was taken in silence

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** A shard of no bytes, as a failed copy leaves, added no rows.

**Cause.** A file with no header doesn't say how long it should be.

**Fix.** A new run refuses it, and so do a fork and an amendment in their new data. A stored run goes on.

**Test.** `tests/data/test_easy_mistakes.py`: `test_an_empty_bare_shard_is_refused_for_a_new_run_alone`.

**Cost.** None.
