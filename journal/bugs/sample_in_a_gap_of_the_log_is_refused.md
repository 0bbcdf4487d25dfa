# A sample that ended in a gap of the log was refused

**Found by:** a model tester of the stores, as a lead with no script.

**How it showed:** After a restore had left a gap with an amendment in it, `replay --sample` gave code 2 for the seeds that drew the stretch
before that amendment.

**Cause:** No digest is known at that stretch's end.

**Fix:** The next stretch is replayed too. Every seed that worked selects what it did.

**Test:** `tests/store/test_catching_up.py`: `test_a_sample_that_ends_in_a_gap_of_the_log_goes_on_to_a_digest`.

**Cost:** None.
