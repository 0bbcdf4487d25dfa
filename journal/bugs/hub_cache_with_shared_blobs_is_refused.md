# The guard against links refused the hub's own cache

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/hub_cache_with_shared_blobs_is_refused`).

**How it showed:** With a cache that shares downloads between models, every published model was refused. No release had
this.

**Cause:** The guard knew only `models--*/blobs`.

**Fix:** Any link in the user's own cache is followed, and from elsewhere one to either kind of download.

**Test:** `tests/exporting/test_received.py`.

**Cost:** None.
