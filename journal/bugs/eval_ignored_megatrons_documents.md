# eval ignored a Megatron index's documents, and asked tokens for a tokenizer

**Found by:** a model tester.

**How it showed:** `eval RUN val.bin` gave 6.921468 where `eval RUN` gave 6.946891 for the same file. A table of tokens was refused for want of a tokenizer, and `score` took no pattern in a bucket.

**Cause:** Indexes were looked for only if the run had no single rule for its documents. The tokenizer was loaded before any text was seen.

**Fix:** Indexes are read whenever the model has documents. Only text needs the tokenizer. `score` matches patterns.

**Test:** `tests/data/test_indexed_documents.py`, and `test_score_takes_a_pattern` in `tests/data/test_unreadable.py`.

**Cost:** None.
