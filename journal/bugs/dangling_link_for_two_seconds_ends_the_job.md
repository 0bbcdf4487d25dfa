# A linked disk that was away for two seconds ended the job

**Found by:** a model, testing the new code, with `store/dangling_link_for_two_seconds_ends_the_job`.

**How it showed:** The job ended at once with code 2.

**Cause:** Making a folder where a link dangles gives `EEXIST`, which was always final. A read there looked like a
missing file.

**Fix:** That error is final only before a write has worked, and a read behind a dangling link is the store's failure.

**Test:** `tests/store/test_passing_faults.py`: `test_a_linked_disk_that_is_away_is_unavailable`.

**Cost:** None.
