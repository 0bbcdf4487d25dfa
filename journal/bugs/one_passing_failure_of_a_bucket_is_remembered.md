# One passing failure was remembered for good

**Found by:** a model, reading public reports and outside specs.

**How it showed:** One 503 on the health page gave code 2. After one missed look for a role, no long listing worked.

**Cause:** An unknown answer was cached, and so was a client without keys.

**Fix:** Only the server's own word is kept. Both clients have one source of keys, which is dropped when it fails.

**Test:** `tests/store/backends/test_every_request.py`: `test_a_failure_of_the_health_page_is_neither_final_nor_remembered` and `test_every_request_has_the_roles_keys_after_a_missed_look`.
