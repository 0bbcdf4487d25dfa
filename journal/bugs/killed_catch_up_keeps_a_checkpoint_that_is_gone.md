# A killed start left a restored log with a checkpoint that was gone

**Found by:** a model tester of the operator's tools (`killed_catch_up_keeps_a_checkpoint_that_is_gone`).

**How it showed:** `verify` kept giving code 3 for a pinned checkpoint with no files.

**Cause:** The start was killed between taking up the newest checkpoint and retiring the missing ones. The next one had nothing to take up,
and so did neither.

**Fix:** A start that finds such an entry last retires them.

**Test:** `tests/store/test_catching_up.py`: `test_a_start_retires_the_missing_ones_that_another_had_no_time_for`.

**Cost:** None.
