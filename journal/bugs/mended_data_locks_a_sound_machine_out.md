# Mending a row that was not finite accused a sound machine

**Found by:** a model tester of the fixes to verdicts, with the script `mended_data_locks_a_sound_machine_out`.

**How it showed:** The job ended with code 4 after the user had done as advised. No release had it.

**Cause:** The new rule for a step that is finite at its second try ignored that the first had a known cause.

**Fix:** A failure that names a row is not recorded as a try.

**Test:** `test_mending_a_row_that_is_not_finite_accuses_no_machine` in `tests/audit/test_lasting_verdicts.py`.
