# The harness's cache gave another imported folder's scores

**Found by:** a model that tested the clients (`harness_cache_is_stale_for_an_imported_folder`).

**How it showed:** Two folders of one shape shared their cached answers.

**Cause:** The cache's key had the weights of runs and of built-in families only.

**Fix:** It has those of a published import too.

**Test:** `test_a_cache_gives_no_other_imported_folders_scores` in `tests/test_harness.py`.

**Cost:** With a cache, the weights are hashed at the start.
