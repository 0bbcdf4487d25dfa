# A bucket with an object lock was taken for an outage

**Found by:** a model, reading public reports and outside specs.

**How it showed:** Every start ended with code 75.

**Cause:** Only a short list of errors was final, and uploads had no checksum.

**Fix:** The store's own objection to a request is final, but for a short list. Uploads to Amazon have a checksum.

**Test:** `tests/store/backends/test_every_request.py`: `test_only_the_stores_own_objection_is_final`.
