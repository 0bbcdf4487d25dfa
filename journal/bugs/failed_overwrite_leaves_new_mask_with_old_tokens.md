# A failed `prepare --overwrite` left the new mask with the old tokens

**Found by** the tester of public reports and data, a model: `reports/failed_overwrite_leaves_new_mask_with_old_tokens`.

**How it showed.** After a failed write, training took the mixed pair and trained on other targets. Plain text prepared over masked tokens kept the old mask.

**Cause.** Each file took its name by itself, and a mask was only ever replaced, never removed.

**Fix.** The tokens, mask and boundaries are one `whole_output`, and the tokens are the first to go and the last to come.

**Test.** `tests/test_userfiles.py`, from `test_a_failed_prepare_leaves_all_the_earlier_files` on.

**Cost.** None.
