# A short outage of the tokens' bucket ended a job at an amendment

**Found by:** a model that tested the connectors (`connectors/short_bucket_outage_at_an_amendment_ends_the_job`).

**How it showed:** Eight seconds of 403 ended every host with code 2, and 25 seconds of 503 with 75.

**Cause:** Hosts open an amendment's data in mid-run, but listings and headers had a first start's patience of three
seconds, after which a denial was final.

**Fix:** Data that is opened for a generation gets the two minutes that any read in mid-run has, and then gives 75.

**Test:** `tests/data/test_bucket.py`.

**Cost:** A host that really may not read an amendment's data fails after two minutes, with 75.
