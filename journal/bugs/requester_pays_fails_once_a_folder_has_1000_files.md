# Requester pays failed once a folder had 1,000 files

**Found by:** a model, reading public reports and outside specs.

**How it showed:** 999 files trained, and 1,000 gave code 75.

**Cause:** The second client read its own settings.

**Fix:** Both are made from one `Settings`.

**Test:** `tests/store/backends/test_every_request.py`: `test_every_request_says_that_the_requester_pays`.
