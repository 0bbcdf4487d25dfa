# `export` wrote an older step than `train --until` had confirmed

**Found by:** a model, testing the `history` part, with `export_after_a_confirmed_until_writes_an_older_step`.

**How it showed:** On MinIO, after a kill between the last save's entry and the request that settles it.

**Cause:** The second `train` confirmed an entry that readers still left out.

**Fix:** A start, and the end of an `--until`, settle the log's last entry.

**Test:** `tests/store/test_unsettled.py`: `test_a_job_that_finds_its_step_saved_makes_the_log_durable`.

**Cost:** A few requests at each start in a bucket.
