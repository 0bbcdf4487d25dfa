# One lost request stalled an upload, and two throttled parts lost it

**Found by:** a model tester.

**How it showed:** An unanswered PUT of 4 kB held `prepare` for 20 minutes. Two `SlowDown` replies, two minutes apart, ended it with 75.

**Cause:** The whole file was one call of the client library, with the longest time-out, and patience counted from its first failure.

**Fix:** Each part is a request with its own patience. An overdue one is sent again beside the first, as a shard is.

**Test:** `tests/data/test_outputs.py`: `test_a_request_that_gets_no_answer_is_sent_again` and `test_a_throttled_part_is_sent_again_by_itself`.

**Cost:** Parts are now signed and sent from Python, by eight threads. That was not timed.
