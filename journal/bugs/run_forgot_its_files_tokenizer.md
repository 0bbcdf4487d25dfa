# A run that named no tokenizer took another tokenizer's file

**Found by:** a model tester.

**How it showed:** `eval`, a restart's held-out data, a fork and a run from its weights all took a file of bytes.

**Cause:** Files were compared only with each other.

**Fix:** The run records their mark as `token_mark`, and hands it on.

**Test:** `test_a_run_that_names_no_tokenizer_knows_its_files_mark` in `tests/data/test_new_files.py`, and `tests/frozen/test_token_mark.py`.

**Cost:** A new key in the sources. Earlier runs have no mark.
