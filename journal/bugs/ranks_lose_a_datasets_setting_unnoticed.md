# Forked ranks lost a dataset's setting

**Found by:** a model, testing the `connectors` part, with `connectors/ranks_lose_a_datasets_setting_unnoticed`.

**How it showed:** A class with a stated fingerprint and a lossy `__getstate__` finished with other digests than the reference.

**Cause:** Rows were compared only after a real pickle, and a fork makes the dataset anew without one.

**Fix:** A comparison of 16 rows in each rank missed the others. Now [no rank has a copy](../who-reads-a-class.md).

**Test:** `tests/data/test_ranks_rows.py`: `test_a_row_that_a_copy_would_lose_is_trained_on`.

**Cost:** A host reads one row at a time.
