# A hub cache behind a link gave other tokens

**Found by** the tester of connectors, a model: `connectors/linked_hub_cache_changes_the_tokens`.

**How it showed.** Tokenizers that transformers treats by name split text otherwise when `HF_HOME` was a link.

**Cause.** A resolved folder was compared with the cache's unresolved path, so transformers was given a path and not the name.

**Fix.** Both are resolved. Stored runs keep the tokenizer that they built.

**Test.** `tests/data/test_hub_cache.py`: `test_a_cache_behind_a_link_still_knows_its_names`.

**Cost.** None.
