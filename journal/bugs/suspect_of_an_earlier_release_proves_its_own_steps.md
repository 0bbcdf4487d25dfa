# The suspect in an earlier release's dispute proved its own steps

**Found by:** the operator's tools' tester, with the scripts `disputed_run_of_0_3_0_passes_as_proven` and `suspect_of_0_4_0_proves_its_own_wrong_steps`.

**How it showed:** A run of 0.2.0 or 0.3.0 that had ended on a step with two results passed `verify`. One of 0.4.0 passed once the bad machine had redone that step alone.

**Cause:** The first two name the step only in their ending's text. None of them records who computed an unsaved step, so any machine could prove it.

**Fix:** The text is read, and a step with no author counts as that of every machine that the log knows.

**Limit:** Release 0.2.0 didn't read `NODE_NAME`, so a machine that has one now looks like a new one. With that release the script's run is unproven, but its bad machine can still prove it.

**Test:** the last of `tests/frozen/test_undecided.py`.
