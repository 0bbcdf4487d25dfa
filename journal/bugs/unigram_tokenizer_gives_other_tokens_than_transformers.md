# A Unigram tokenizer gave other tokens than transformers

**Found by:** a model that tested the connectors (`connectors/unigram_tokenizer_gives_other_tokens_than_transformers`).

**How it showed:** With T5's tokenizer, a run of hyphens was split in another way.

**Cause:** The `tokenizers` library reads some scores one bit off from JSON, and transformers passes them exactly. That
bit breaks ties.

**Fix:** Under tokenizer rules 4 the model gets transformers' scores as numbers. Earlier rules keep theirs.

**Test:** `tests/data/test_unigram.py`.

**Cost:** `data.tokenizer_built` gets `scores`.
