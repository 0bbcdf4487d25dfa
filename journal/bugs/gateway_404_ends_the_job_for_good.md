# Two seconds of a gateway's 404 ended a job for good

**Found by:** a model, testing the `connectors` part, with `connectors/gateway_404_ends_the_job_for_good`.

**How it showed:** Every host ended with code 2, saying that a token file was gone.

**Cause:** Any 404 was taken for a missing object, and that was final at once.

**Fix:** Only `NoSuchKey` or `BlobNotFound` means missing. A `HEAD`'s 404 has no body, so a `GET` confirms it. A token
file that the store says is gone is asked for as long as in an outage, and only then refused.

**Test:** `tests/store/test_passing_faults.py`: `test_only_the_stores_own_word_makes_an_object_missing`.

**Cost:** Asking for the size of a missing object takes two requests. A deleted token file is reported after two
minutes.
