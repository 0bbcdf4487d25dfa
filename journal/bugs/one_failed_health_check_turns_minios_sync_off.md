# One failed health check turned MinIO's sync off

**Found by:** a model, testing the `connectors` part, with `connectors/one_failed_health_check_turns_minios_sync_off`
(K3).

**How it showed:** No log entry or shard of that process was synced.

**Cause:** Any reply without MinIO's header meant one drive.

**Fix:** Only the store's own reply can say so. After any other, objects are synced, also behind a proxy that hides the
page. A sync's own reply is checked too.

**Test:** `tests/cloud/test_gateways.py`: `test_a_page_turns_no_sync_off`.

**Cost:** Behind such a proxy, any server's keys need `s3:DeleteObjectTagging`.
