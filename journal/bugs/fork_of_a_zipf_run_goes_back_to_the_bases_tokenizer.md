# A fork of a run on `zipf` went back to the base's tokenizer

**Found by:** the clients' tester, a model, as a lead.

**How it showed:** The parent had inherited a chat tokenizer with its weights. Its fork onto text or token files got the base's, in silence.

**Cause:** A fork's config looked for an inherited tokenizer only in a script's run, and otherwise in `data`, which has none for `zipf`.

**Fix:** It takes the inherited one whenever the parent's data names none. Thirty pairs of parent and config now keep it.

**Test:** `test_so_does_the_fork_of_a_run_whose_data_has_no_tokenizer` in `tests/job/test_lineage.py`.
