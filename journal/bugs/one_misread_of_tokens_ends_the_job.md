# One misread of tokens ended the job

**Found by:** a model, testing the `connectors` part, with `connectors/one_misread_of_tokens_ends_the_job`.

**How it showed:** The job ended with 2, and called an intact file changed.

**Cause:** A chunk was never fetched again.

**Fix:** It is changed only if a second, fresh read fails its hash too.

**Test:** `tests/cloud/test_gateways.py`: `test_one_misread_does_not_make_a_token_file_changed`.

**Cost:** None.
