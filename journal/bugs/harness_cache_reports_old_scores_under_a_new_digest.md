# The harness's cache gave an earlier step's scores

**Found by:** a model that tested as a researcher (`researcher/harness_cache_reports_old_scores_under_a_new_digest`).

**How it showed:** They were reported under the new step and digest.

**Cause:** Its keys have only the request.

**Fix:** Each key begins with a hash of the weights, graph, tokenizer and options.

**Test:** `test_a_cache_gives_no_other_checkpoints_scores` in `tests/test_harness.py`.

**Cost:** Caches from 0.5.0 are not used.
