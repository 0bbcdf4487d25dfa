# Forked ranks lost a dataset's setting

**Found by:** a model, testing the `connectors` part, with `connectors/ranks_lose_a_datasets_setting_unnoticed`.

**How it showed:** A class with a stated fingerprint and a lossy `__getstate__` finished with other digests than the reference.

**Cause:** Rows were compared only after a real pickle, and a fork makes the dataset anew without one.

**Fix:** Every process compares 16 rows with the script's before its first read. Up to 4,096 rows have hashes that each read checks, and one of them is read again for every 16 others.

**Test:** `tests/data/test_ranks_rows.py`: `test_a_fork_that_has_lost_a_setting_is_refused`.

**Cost:** Up to 4,096 more reads at each start, and one more in 16 for a larger class.
