# A store without tags was unusable behind a proxy

**Found by:** a model, testing the `connectors` part, with `connectors/store_without_tags_behind_a_proxy_is_unusable`.

**How it showed:** The job never trained. It worked on 0.5.0.

**Cause:** With MinIO's health page hidden, I synced through tags, and excused only `NotImplemented`.

**Fix:** 405 and 501 also show that such a server is no MinIO.

**Test:** `tests/cloud/test_gateways.py`: `test_a_store_without_tags_works_behind_a_proxy_that_hides_the_health_page`.

**Cost:** None.
