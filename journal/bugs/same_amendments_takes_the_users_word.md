# `recover --same-amendments` takes the user's word

**Found by:** a model that read the code (K28).

**How it showed:** If the statement is false, the run goes on without the amendment.

**Cause:** A checkpoint of 0.3.0 or earlier doesn't say which it has.

**Open:** The statement is no longer needed if the log has the step's digest. Otherwise only computing the steps can check it, which `replay` does. Doing that within `recover` has not been tried.

**Test:** `tests/store/test_open_limits.py`: `test_a_false_statement_of_the_same_amendments_is_refused`. It is expected to fail.
