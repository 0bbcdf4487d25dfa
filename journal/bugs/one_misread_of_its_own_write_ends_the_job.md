# One misread of its own write ended the job

**Found by:** a model, testing the `connectors` part, with `connectors/one_misread_of_its_own_write_ends_the_job`.

**How it showed:** All hosts ended with 3, on an intact store.

**Cause:** `Store.claim` returned its one read.

**Fix:** Bytes that aren't the caller's count only if a second read agrees.

**Test:** `tests/cloud/test_gateways.py`: `test_one_misread_does_not_change_who_has_claimed_a_file`.

**Cost:** One more read for each lost race.
