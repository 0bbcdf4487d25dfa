# Keys that had expired when given ended a job with code 1

**Found by:** a model, testing the `connectors` part, with
`connectors/expired_keys_from_a_credential_process_end_the_job_with_1`.

**How it showed:** A `credential_process` that printed old keys gave a traceback.

**Cause:** botocore raises a plain `RuntimeError` for that.

**Fix:** It is retried like a helper that fails, and then gives 75.

**Test:** `tests/cloud/test_settings.py`: `test_keys_that_had_expired_when_given_are_worth_a_retry`.

**Cost:** None.
