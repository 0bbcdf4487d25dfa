# Held-out text needs a tokenizer that was replaced

**Found by:** a model tester of the last fixes to held-out data. The test is its script.

**How it showed:** A restart brought other held-out text, an amendment moved `data.tokenizer`, and the old folder was deleted. `eval` and a start with no config were refused.

**Cause:** The record of those files has the tokenizer's old path.

**Fix:** A set is known by its fingerprint, so the amended tokenizer serves if it gives that. If it gives other tokens and the old folder is gone,
nothing can show that the files are unchanged. That stayed a refusal in 0.5.0 (K65). Now the text is read with the amended tokenizer, and gets a new fingerprint.
That start first missed an edit of the text. So hosts now also record a hash of the text files that they bring.

**Test:** `tests/audit/test_moved_tokenizer.py`, and `test_they_need_no_tokenizer_that_an_amendment_has_replaced` in `tests/audit/test_amended_data.py`.

**Cost:** A start reads such files once more. A record of 0.5.0 has no such hash, so an edit goes unnoticed if the run's first start with this release also switches tokenizers.
