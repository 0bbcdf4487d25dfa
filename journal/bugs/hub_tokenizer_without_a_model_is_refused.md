# A repository with only a tokenizer was refused

**Found by** the tester of connectors, a model: `connectors/hub_tokenizer_without_a_model_is_refused`.

**How it showed.** On a fresh host, transformers said that it couldn't connect.

**Cause.** Asked by name and offline, it can't tell a `config.json` that doesn't exist from one that it can't download.

**Fix.** Without that file it is given the folder. Its rules by name read the name from the config, so they don't apply then anyway.

**Test.** `tests/data/test_hub_cache.py`: `test_a_repository_may_hold_only_a_tokenizer`.

**Cost.** None.
