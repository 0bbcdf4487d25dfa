# A stall turned a refusal into an outage

**Found by:** one failure of `test_a_lasting_error_is_refused_at_the_start_and_worth_a_retry_later`, whose output was lost. Reading found a cause that fits.

**How it showed:** A store that had rejected every request could end a command with code 75 in place of 2.

**Cause:** `Store.retry` read the clock once to see whether to refuse, and again to see whether to give up. With a patience of 3 s or less the two deadlines are the same, and it could pass between the reads.

**Fix:** It reads the clock once for each failure.

**Test:** `test_no_stall_turns_a_refusal_into_an_outage` in `tests/store/test_files.py`.

**Cost:** None.
