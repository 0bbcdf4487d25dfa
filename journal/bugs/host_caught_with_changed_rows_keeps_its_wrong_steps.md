# A host that was caught with changed rows kept its wrong steps

**Found by:** the core's tester, with the script of this name.

**How it showed:** One host's copy of a dataset with a stated fingerprint changed. The job noticed some steps later and left the host out. The steps between stayed, and `verify` passed.

**Cause:** Only a sample of such rows is compared, but the refusal counted as an ordinary error.

**Fix:** It leaves the last 100 steps unproven. Any machine may recheck them, and one that differs starts the usual search.

**Limit:** A generation that ends before the next sampled row leaves no such evidence.

**Test:** `test_a_host_that_finds_its_rows_changed_keeps_no_wrong_step` in `tests/cluster/protocol/test_juries.py`, and `test_the_steps_before_a_sampled_row_is_found_changed_are_unproven` in `tests/audit/test_lasting_verdicts.py`.
