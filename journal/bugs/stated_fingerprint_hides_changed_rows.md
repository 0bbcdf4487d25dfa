# A stated fingerprint hides changed rows

**Found by:** the project's own list of known issues (K24 and K25).

**How it showed:** A class with a `fingerprint` was compared on 16 rows, so a restart, or a host with other threads, could train on other data.

**Cause:** The fingerprint exists to spare a read of every row.

**Fix:** In part. A class of up to 4,096 rows and 16 MiB is now compared whole, and a larger one on that many rows. **A change of only other rows is still open.**

A count of threads (K25) is one way to such a change. A class with no fingerprint is read whole, so it is refused. With one, a mean that `__init__` computes moves nearly every row, which the sample shows.

**What failed:** a logged hash of each step's rows, to be compared at a restart. [A prototype](../experiments/step_row_hashes.py) had a million rows, a restart after half of them, and 1,000 single edits of each kind:

| A restart compares | Rows read | Seconds | Found, of trained rows | Found, of rows to come |
|---|---|---|---|---|
| 4,096 spread rows, as now | 4,096 | 0.2 | 4 | 6 |
| the last 64 steps' hashes | 4,096 | 0.3 | 13 | 0 |
| every logged hash | 500,032 | 15.6 | 1,000 | 0 |
| every row, as without a fingerprint | 1,000,000 | 23.0 | 1,000 | 1,000 |

The rows to come are those that the resumed run trains on, and the log knows nothing of them. Edits of trained rows cost nearly a whole read to find, and `replay` finds them already.
Only a read of every row finds both, which is what a class gets that states no fingerprint. To ignore the fingerprint would keep a class of a billion such rows from starting for six hours.

**Test:** `tests/data/test_ranks_rows.py`: `test_a_restart_finds_one_changed_row`, whose large case is an expected failure.

**Cost:** Up to 4,096 more reads at each start.
