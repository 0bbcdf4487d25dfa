# A run's mark was misapplied to text and tables

**Found by:** a model tester, who ran the last release and this one on the same input.

**How it showed:** `eval` refused a table of tokens as made by another tokenizer. A run from the weights read text as bytes.

**Cause:** The stand-in for no tokenizer had the mark of bytes, and only files were compared with the mark.

**Fix:** The stand-in has no mark, and text needs a named tokenizer if the weights have one.

**Test:** `tests/data/test_new_files.py`.

**Cost:** None.
