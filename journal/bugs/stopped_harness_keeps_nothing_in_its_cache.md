# A stopped evaluation kept nothing

**Found by:** a model that tested as a researcher (`researcher/stopped_harness_keeps_nothing_in_its_cache`).

**How it showed:** 1,005 finished answers were lost.

**Cause:** The cache's hook was never called.

**Fix:** It gets the answers after every 128 requests.

**Test:** `test_a_cache_keeps_the_answers_of_an_evaluation_that_fails` in `tests/test_harness.py`.
