# A split `generate` kept the wrong text that a lost group had shown

**Found by:** a model tester of the checksums for weights on disk.

**How it showed:** One host's weights changed on its disk, and it ended with an error. The sound host began again with a spare, and ended with 0, but had already printed the first group's wrong tokens.

**Cause:** Tokens that had been shown were skipped in a later group, and not compared.

**Fix:** They are compared with each later group's, and with the result's. A difference ends that host with code 4.

**Test:** `tests/inference/test_across_hosts.py`: `test_tokens_that_a_lost_group_showed_must_be_those_of_the_result`.

**Cost:** A host keeps the messages that it has shown.
