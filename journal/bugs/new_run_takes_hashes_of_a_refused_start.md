# A new run took the hashes that a refused start had left

**Found by:** a model that worked from public bug reports (`reports/new_run_takes_hashes_of_a_refused_start`).

**How it showed:** The user mended a large file after a refusal. The run recorded the fingerprint of the file as it had
been, and never replayed.

**Cause:** A job was sealed with the store's memo before it was known whether the run had begun.

**Fix:** A new run reads its data and published weights whole. Hosts share that work only for objects with the same
ETags. On a resume, a remembered fingerprint that isn't the run's is not believed either, and the files are read.

**Test:** `tests/audit/test_look_alikes.py`, and `tests/data/test_bucket.py` for an object that is replaced.

**Cost:** A start that follows a refused one reads local files again. So does a resume with wrong data, before it is
refused.
