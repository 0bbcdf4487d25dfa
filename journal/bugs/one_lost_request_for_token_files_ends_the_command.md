# One lost request for a token file ended the command

**Found by:** a model, testing the `connectors` part, with
`connectors/one_lost_request_for_token_files_ends_the_command`.

**How it showed:** It gave up after one try.

**Cause:** Its patience of 3 s began before a request that may take 30 s.

**Fix:** Patience counts from the first failure.

**Test:** `tests/cloud/test_gateways.py`: `test_a_lost_request_for_a_token_file_is_sent_again`.

**Cost:** A silent bucket is reported after two time-outs.
