# The second page of a listing was lost

**Found by:** a model, testing the `connectors` part, with `connectors/second_page_of_a_listing_is_lost`.

**How it showed:** A new run trained on 1,000 of its 1,200 files.

**Cause:** obstore reads any page of status 200 as a listing's last.

**Fix:** A listing of 1,000 names or more is made again with botocore, and each page must say whether it is the last. A
server that cuts its first page shorter than 1,000 names is not covered.

**Test:** `tests/cloud/test_gateways.py`: `test_a_page_is_not_taken_for_the_end_of_a_listing`.

**Cost:** Such a folder is listed twice.
