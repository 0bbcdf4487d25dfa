# A rewind hid that a restored log lacked an amendment

**Found by:** a model, testing the `store` part, with `restored_log_drops_an_amendment_behind_a_rewind`.

**How it showed:** `train` ended with 0 and other bits, whether the rewind came before the restore or after it (`rewind_of_a_restored_log_drops_an_amendment`). `verify` and `backup` never looked (`verify_and_backup_pass_a_log_that_lacks_an_amendment`).

**Cause:** Voided folders didn't count, although a rewind voids no amendment.

**Fix:** They count. `rewind`, `verify` and `backup` refuse such a log, and `recover` takes the amendment up.

**Test:** `tests/store/test_restored_amendments.py`: `test_checkpoints_that_a_rewind_voided_still_show_it`. And `test_no_command_hides_that_the_log_lacks_one`.

**Cost:** More restores need `recover`.
