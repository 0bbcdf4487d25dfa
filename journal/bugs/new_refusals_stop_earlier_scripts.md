# New refusals stop unedited scripts from resuming their runs of 0.5.0

**Found by:** the tester of the models' fixes. It is a regression.

**How it showed:** A script that sets `tie_word_embeddings` on an untied import, or whose `forward` loads a constant from a file, is refused when it resumes. Neither message names `stored_job`.

**Cause:** `_tie_as_asked` and the watch on `forward` refuse while the job is built, before it is known that the run exists.

**Fix:** None yet. Refuse only a new run, as for the weights' other flaws.

**Test:** `test_a_tie_that_an_earlier_run_ignored_is_refused_only_for_a_new_run`.
