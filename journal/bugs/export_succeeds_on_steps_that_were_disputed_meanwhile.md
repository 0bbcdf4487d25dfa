# A reader answered for an old log

**Found by:** a model tester of verdicts (also K17), with the script `export_succeeds_on_steps_that_were_disputed_meanwhile`.

**How it showed:** An export that was reading when a dispute was logged gave code 0.

**Cause:** The verdict was asked for only before the read, and most weights are read after `read_whole` has returned.

**Fix:** `export`, `load`, `state_dict` and work on ranks ask again once they have read the weights.

**Test:** `test_a_reader_answers_for_the_log_as_it_is_at_the_end` in `tests/audit/test_lasting_verdicts.py`.

**Cost:** One more read of the log's tail. A rewind during an export now fails it.
