# Thawing a new head of a run with LoRA passed for an upgrade

**Found by:** the model tester of the fixes to models (`unfreezing_a_drawn_head_is_ignored_on_resume_and_fork`).

**How it showed:** A run that had frozen its new head on purpose resumed and forked with a script that thawed it, and the head stayed
frozen. A fork of an earlier release's run kept it frozen with no warning.

**Cause:** The graph in which new tensors stay frozen, as earlier releases left them, was offered to every run.

**Fix:** It is offered only to runs whose sources lack `mended`. A fork that takes it lacks that key too, and so warns.

**Test:** `test_thawing_new_tokens_is_an_edit_to_a_run_that_froze_them` and the one before it, in
`tests/models/pytorch/test_freezing_across_jobs.py`.

**Cost:** None.
