# `recover` logs a fed step whose rows are gone (open)

**Found by:** the promise check, with `recover_of_a_feed_logs_a_step_whose_rows_are_gone`.

**How it showed:** A restore removed later rows, but left a later checkpoint. After the advised `recover`, training went on rightly, but `verify` and every `backup` gave code 3. In 0.5.0 only `verify` did.

**Cause:** `recover` logs the checkpoint's own record with the hash of its rows, and doesn't look for that file.

**Fix:** None tried.

**Test:** `test_a_fed_run_can_be_backed_up_after_a_recovery_without_its_later_rows` in `tests/store/test_open_limits.py`, an expected failure.
