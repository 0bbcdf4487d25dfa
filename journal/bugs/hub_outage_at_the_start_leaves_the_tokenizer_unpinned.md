# An outage at the first start left the tokenizer unpinned

**Found by** the tester of connectors, a model: `connectors/hub_outage_at_the_start_leaves_the_tokenizer_unpinned`.

**How it showed.** A run on token files began while the hub was down, and its export later took the tokenizer of a moved branch.

**Cause.** Every failure to learn the commit was dropped.

**Fix.** A new run doesn't begin without the commit. A revision that is a full hash needs no hub. Recording it at a later start was rejected, since the branch may have moved by then.

**Test.** `tests/data/test_hub_cache.py`: `test_no_run_begins_without_its_tokenizers_commit`.

**Cost.** A first start on token files needs the hub, its cache, or the commit in the config.
