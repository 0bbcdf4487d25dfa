# The suspect in an earlier release's dispute proved its own steps

**Found by:** the operator's tools' tester, with the scripts `disputed_run_of_0_3_0_passes_as_proven` and `suspect_of_0_4_0_proves_its_own_wrong_steps`.

**How it showed:** A run of 0.2.0 or 0.3.0 that had ended on a step with two results passed `verify`. One of 0.4.0 passed once the bad machine had redone that step alone.

**Cause:** The first two name the step only in their ending's text. None of them records who computed an unsaved step, so any machine could prove it.

**Fix:** The text is read, and a step with no author counts as that of every machine that the log knows.

Release 0.2.0 didn't read `NODE_NAME`, so a machine that has one looked like a new one, and could still prove its steps. If a run of that release suspects its hostname, it is now refused under any other name.
It isn't renamed in silence, since a pod's hostname may have moved to another machine.

**Test:** `test_an_older_ending_names_the_step_only_in_its_text_and_no_author` and the next, in `tests/frozen/test_undecided.py`.
