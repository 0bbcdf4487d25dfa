# Ranks shared the offset of a dataset's open file

**Found by:** a model that tested against public bug reports (`reports/ranks_share_a_datasets_file_offset`).

**How it showed:** A dataset class with a `fingerprint` read its rows with `seek` and `read`. On three ranks all 60
digests differed from one rank's, and the job ended with 0. `evaluate` and `predict` had the same flaw.

**Cause:** Ranks are forked from the process that holds the dataset, and a fork shares each open file's offset, and each
connection.

**Fix:** `system/inherited.py`. A forked child opens each readable file again, at the offset that it had, so it doesn't
matter which library or global holds the file. A connection can't be opened again, so any use of an inherited one is an
error. If the process had any, each rank makes the dataset anew through its `__getstate__` and `__setstate__`, around
the same arrays and large containers (`data/own_items.py`). Unpickling the dataset in every rank was the first idea. It
was dropped: it copies a dataset of Python objects for each rank, imports PyTorch in each, and misses a file that a
module holds.

**Test:** `tests/training/test_inherited.py`, with a file and with a server's session, pickled and only forked.

**Cost:** A dataset that keeps a connection and can't be pickled now fails on one rank too, with advice. Ranks that
write through one file opened with `w+` or `r+` no longer share its offset.
