# A fork could hold out a token file's last rows, which its parent had trained on

**Found by** the model tester of these fixes to data: `fork_holds_out_the_last_rows_that_were_trained_on`.

**How it showed.** The parent had trained on the second of the two datasets that `hold_out` returns.

**Cause.** The fix that lets a fork [keep its parent's held-out rows](fork_cannot_keep_its_parents_held_out_rows.md) took every split for the first of the two.

**Fix.** The recorded fingerprint says which it was.

**Test.** `tests/audit/test_held_out_apart.py`: `test_the_last_rows_of_token_files_are_known_if_they_were_the_trained_part`.

**Cost.** None.
