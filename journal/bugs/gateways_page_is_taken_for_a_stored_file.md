# A gateway's page was taken for a stored file

**Found by:** a model, testing the `connectors` part, with `connectors/gateways_page_is_taken_for_a_stored_file`.

**How it showed:** `backup` ended with 0 without a run's sources or weights.

**Cause:** Any reply of 200 to an upload was believed.

**Fix:** The reply's ETag must be the data's MD5, or what the store then gives for the object.

**Test:** `tests/cloud/test_gateways.py`: `test_a_page_is_not_taken_for_a_stored_file`.

**Cost:** An MD5 of each upload of up to 8 MiB. One more request for a larger one, and for every upload on Azure or with
KMS.
