# `amend` couldn't remove a mask

**Found by** a model tester, as a lead with no script.

**How it showed.** Files with no mask kept the old files' one, and `data.mask=[]` was refused.

**Cause.** TOML has no null.

**Fix.** An empty list of masks is none.

**Test.** `tests/audit/test_held_out_apart.py`: `test_an_amendment_may_bring_files_that_have_no_mask`.

**Cost.** None.
