# An amendment of an older log stranded the run

**Found by:** a model, testing the new code, with `data/amend_before_the_catch_up_strands_the_run`.

**How it showed:** It was accepted at the old log's step, so no later checkpoint had the log's amendments.

**Cause:** Only training brought the log forward.

**Fix:** `amend` does so first.

**Test:** `tests/store/test_restores.py`: `test_a_run_with_an_older_log_can_be_amended_and_forked`.

**Cost:** None.
