# A reader's malformed message ended a job

**Found by:** a model, testing the key pairs, with `cluster/readers_malformed_hello_ends_the_job`.

**How it showed:** With msgspec 0.21, one message with a map as a map's key ended the job with a `TypeError`.

**Cause:** A message is decoded before its sender's key is looked up, and only three kinds of error were caught.

**Fix:** Any error in decoding closes that link.

**Test:** `tests/cluster/test_readers_secret.py`: `test_a_readers_malformed_message_ends_only_its_link`. It failed only with the lowest msgspec, which CI's fresh clone has.

**Cost:** None.
