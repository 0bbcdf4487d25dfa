# A used scratch store scored rows that were gone

**Found by:** a model tester.

**How it showed:** Every row of a dataset class changed under one `fingerprint`, and `evaluate` gave the earlier 4.463 in place of 5.621.

**Cause:** The request knew such a class only by the fingerprint that it states.

**Fix:** The request has a hash of every row that is to be scored, also in a mixture. The 16 rows that training samples would have missed a change in any other.

**Test:** `tests/inference/test_across_hosts.py`: `test_a_scratch_store_never_answers_for_a_row_that_has_changed`.

**Cost:** With `--scratch`, each host reads those rows of such a class once before it begins, as it does for a class with no fingerprint.
