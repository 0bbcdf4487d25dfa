# `verify` of a live run never ended

**Found by:** the tester of the core, a model, with `verify_of_a_live_run_never_ends`.

**How it showed:** Each checkpoint took longer than the one before: from 2.7 s to 35 s.

**Cause:** For each checkpoint it looked for a lost void in all that had been saved since its view of the log.

**Fix:** That look starts from the log as it is now.

**Test:** `tests/store/test_restores.py`: `test_a_reader_of_a_live_run_reads_nothing_that_was_saved_since_its_view`.

**Cost:** On a live run, a read of the log's end for each checkpoint.
