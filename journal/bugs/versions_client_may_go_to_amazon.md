# The client that deletes versions could go to Amazon

**Found by:** a model that read the code. It has no script.

**How it showed:** With only `AWS_ENDPOINT` set, its settings named Amazon's address. No request was sent.

**Cause:** It took its endpoint from obstore's settings, which leave out what obstore reads from variables. botocore
doesn't know that variable.

**Fix:** The endpoint and the region are resolved once, and given to both clients. botocore ignores its own settings for
endpoints.

**Test:** `tests/cloud/test_settings.py`: `test_the_client_for_versions_has_the_stores_endpoint`, which only reads the
settings.

**Cost:** None.
