# A long listing failed with a virtual host

**Found by:** a model, testing the `connectors` part, with `connectors/long_listing_fails_with_a_virtual_host`.

**How it showed:** A folder of 1,000 names gave NoSuchKey. It worked on 0.5.0.

**Cause:** My checked listing uses botocore, which added the bucket to an endpoint that names it already.

**Fix:** With that setting, botocore's requests leave the bucket out of the path.

**Test:** `tests/cloud/test_gateways.py`: `test_a_long_listing_names_a_virtual_hosts_bucket_only_once`.

**Cost:** None.
