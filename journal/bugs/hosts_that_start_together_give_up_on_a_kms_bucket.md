# Hosts that started together gave up on an encrypted bucket

**Found by:** a model, reading public reports and outside specs.

**How it showed:** A third of 256 hosts ended with code 75.

**Cause:** All overwrote 16 marks, and took another's ETag for a gateway's page.

**Fix:** Only MinIO gets those marks, and a replacement that is outdated at once has worked.

**Test:** `tests/store/backends/test_every_request.py`: `test_hosts_that_start_together_write_no_common_object`.
