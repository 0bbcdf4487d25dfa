# A partial cache gave other tokens in an outage

**Found by** the tester of clients and connectors, a model: `connectors/hub_outage_with_a_partial_cache_changes_the_tokens`.

**How it showed.** With the hub down and only `tokenizer.json` cached, `prepare` wrote no end tokens, and exited with 0.

**Cause.** The client falls back to whatever its cache has, and a missing file was taken for one that the model lacks.

**Fix.** `config.json` and `tokenizer_config.json` must be there, or be known absent from the cache's listing or its marks. Otherwise the code is 75. Asking that of every file was rejected: a cache that transformers filled for offline use knows nothing of some.

**Test.** `tests/data/test_hub_cache.py`: `test_a_partial_cache_is_not_taken_for_the_whole_in_an_outage`.

**Cost.** None.
