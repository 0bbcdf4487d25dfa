# A failing `credential_process` crashed the job

**Found by:** a model, testing the `connectors` part, with `connectors/failing_credential_process_crashes_the_job`.

**How it showed:** A traceback, and code 1.

**Cause:** Opening the backend asked for keys, outside any retry.

**Fix:** The first request makes the client.

**Test:** `tests/cloud/test_profiles.py`:
`test_a_program_for_keys_that_fails_once_is_asked_again_whoever_opens_the_store`.

**Cost:** None.
