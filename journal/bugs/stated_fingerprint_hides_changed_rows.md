# A stated fingerprint hides changed rows

**Found by:** the project's own list of known issues (K24 and K25).

**How it showed:** A class with a `fingerprint` was compared on 16 rows, so a restart, or a host with other threads, could train on other data.

**Cause:** The fingerprint exists to spare a read of every row.

**Fix:** In part. A class of up to 4,096 rows and 16 MiB is now compared whole, and a larger one on that many rows. **A change of only other rows is still open.** A row that was never read can't be compared. Hashes of each step's rows in the log could cover later epochs, and were not tried.

**Test:** `tests/data/test_ranks_rows.py`: `test_a_restart_finds_one_changed_row`, whose large case is an expected failure.

**Cost:** Up to 4,096 more reads at each start.
