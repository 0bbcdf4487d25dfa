# Two seconds of 501 ended a job

**Found by:** a model, testing the new code, with `store/two_seconds_of_501_end_the_job`.

**How it showed:** The job ended with code 2.

**Cause:** "Not implemented" was always final.

**Fix:** It is final only before such a request has worked.

**Test:** `tests/store/test_passing_faults.py`: `test_a_request_that_has_worked_is_waited_for_if_it_is_not_implemented`.

**Cost:** None.
