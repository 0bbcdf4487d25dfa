# An amended tokenizer reached the export, but no account of the run

**Found by** a model tester of the audits: `amended_tokenizer_is_in_no_log_but_in_the_export`.

**How it showed.** On token files, `amend --set data.tokenizer` was refused as no change when given alone, and left out of the entry's changes beside another key.

**Cause.** Keys of `[data]` were listed only if a fingerprint changed.

**Fix.** Another tokenizer counts as a change, and its hash is recorded.

**Test.** `tests/audit/test_moved_inputs.py`: `test_another_tokenizer_is_an_amendment_like_any_other`.

**Cost.** None.
