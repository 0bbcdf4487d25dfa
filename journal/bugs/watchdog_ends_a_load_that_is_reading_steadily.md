# The watchdog ended a load that was reading steadily

**How it showed:** A host's reads shared a slow link, and none ended within the watchdog. Sound hosts were left out, and the job ended with code 1.

**Cause:** Only the end of a request was a move.

**Fix:** Each rank asks the kernel how many bytes its TCP connections have carried, 16 times in a watchdog. Streaming each read would have missed uploads, which the store's client sends in one call, and every other client. A store that hangs still answers small requests, so only a flow of 16 KiB one way counts. Sending stops an upload's clock, and doesn't reset it, since the bytes may be another upload's.

A mounted directory's bytes are not seen. So a shard's read that outlasts the watchdog counts as the store's failure, with code 75.

**Tests:** `test_the_watchdog_leaves_ranks_whose_bytes_are_moving`, `test_a_read_that_never_ends_is_the_stores_failure_and_no_hang`, and `tests/cluster/host/test_traffic.py`.
