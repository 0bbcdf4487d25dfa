# A flapping gateway dropped a folder of token files

**Found by:** a model, testing the connectors.

**How it showed:** A new run trained on two of its three folders, with code 0.

**Cause:** An empty listing was believed if it came twice.

**Fix:** [Each page of a listing is checked](../replies-of-a-bucket.md), and a file's reply is compared with a listing.

**Test:** `tests/store/backends/test_every_request.py`: `test_whichever_replies_are_pages_the_result_is_right_or_a_failure`.
