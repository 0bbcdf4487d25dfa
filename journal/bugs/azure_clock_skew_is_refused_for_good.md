# A wrong clock was final on Azure

**Found by:** a model, testing the `connectors` part, with `connectors/azure_clock_skew_is_refused_for_good`.

**How it showed:** The host ended with code 2, and was told to check its key.

**Cause:** Every 403 was a denial.

**Fix:** Azure's answers about the request's time are retried, and then give 75, as S3's do.

**Test:** `tests/store/test_passing_faults.py`: `test_a_wrong_clock_on_azure_is_worth_a_retry`, against a mock.

**Cost:** None.
