# A Git LFS pointer was prepared as text

**Found by:** a model, testing the clients, with `git_lfs_pointer_is_prepared_as_text`.

**How it showed:** The shard's data was missing, and `prepare` succeeded.

**Cause:** Only token files were checked for signatures.

**Fix:** Texts are too.

**Test:** `tests/data/test_whole_inputs.py`: `test_a_pointer_is_no_text_but_words_that_begin_as_a_format_are`.

**Cost:** None.
