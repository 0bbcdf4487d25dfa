# An amended token type reread the held-out file

**Found by** a model tester of the audits: `amended_dtype_rereads_the_held_out_file`. Release 0.3.0 has it.

**How it showed.** After an amendment to uint16 training files, the unchanged uint32 held-out file was scored as uint16.

**Cause.** `data.dtype` holds for both, and the held-out file got a new fingerprint unasked.

**Fix.** `amend` refuses a type that changes the length of held-out files, unless it names them. A model tester of the fix found that a source's type does so too (`amended_sources_dtype_rereads_the_held_out_file`). A fork's config states both keys, as a new run's does, and is taken at its word.

**Test.** `tests/audit/test_amended_data.py`: `test_held_out_files_that_no_key_names_keep_their_token_type`.

**Cost.** None.
