# A bucket with versions and a private certificate never trained

**Found by:** a model, testing the `connectors` part, with
`connectors/versioned_bucket_with_own_certificate_never_trains`.

**How it showed:** Every start ended with 75, at its first delete.

**Cause:** botocore, which deletes versions, trusts only its own authorities, and obstore the system's.

**Fix:** botocore is given the system's, or those of `SSL_CERT_FILE` and `SSL_CERT_DIR`.

**Test:** `tests/cloud/test_settings.py`: `test_the_client_for_versions_trusts_what_the_system_does`.

**Cost:** None.
