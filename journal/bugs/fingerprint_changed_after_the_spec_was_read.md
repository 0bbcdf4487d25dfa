# A class's new fingerprint trained under the old one

**Found by** a model tester, as a lead with no script.

**How it showed.** After `job.spec` had been read, or the job trained, a class that stated another fingerprint was recorded and resumed under the first.

**Cause.** A job is sealed once, and a stated fingerprint fixes no row.

**Fix.** A job whose stated fingerprint has changed is sealed again when it is trained, forked or replayed.

**Test.** `tests/data/test_stated_rows.py`: `test_a_fingerprint_that_changed_after_the_spec_was_read_is_the_one_recorded`.

**Cost.** None.
