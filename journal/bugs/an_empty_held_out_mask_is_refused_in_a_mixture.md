# `data.held_out_mask=[]` was refused at a mixture's restart

**Found by** the model tester of these fixes to data: `an_empty_held_out_mask_is_refused_in_a_mixture`.

**How it showed.** The message said that no files were named.

**Cause.** Only [the training data's table](amend_cannot_remove_a_mask.md) took an empty list for no mask.

**Fix.** That of held-out files does too.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_restart_may_unset_a_mixtures_held_out_mask`.

**Cost.** None.
