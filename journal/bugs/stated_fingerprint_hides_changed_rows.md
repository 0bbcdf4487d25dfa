# A stated fingerprint hides changed rows

**Found by:** the project's own list of known issues (K24 and K25).

**How it showed:** A class with a `fingerprint` was compared on 16 rows, so a restart, or a host with other threads, could train on other data.

**Cause:** The fingerprint exists to spare a read of every row.

**Fix:** [Only the script reads the class](../who-reads-a-class.md), hosts compare a hash of each step's rows, and the log has it. An edit of unsampled rows between two starts is a stated limit.

**Undone:** a hash of 4,096 rows, which covered a small class whole. It caused two bugs that 0.5.0 lacked. A class with rows of 0.3 s took 20 minutes to start, which is what a fingerprint is there to spare.
And [a first machine that misread one of those rows](first_machine_misreads_a_hashed_row.md) locked the sound ones out. A limit in seconds would mend the first, but not the second:
after the wrong steps are voided, the run would still hold the bad machine's hashes. So they would need disputes and voids of their own.

A count of threads (K25) is one way to such a change. A class with no fingerprint is read whole, so it is refused. With one, a mean that `__init__` computes moves nearly every row, which the sample shows.

**What also failed:** a logged hash of each step's rows, to be compared at a restart. [A prototype](../experiments/step_row_hashes.py) had a million rows, a restart after half of them, and 1,000 single edits of each kind:

| A restart compares | Rows read | Seconds | Found, of trained rows | Found, of rows to come |
|---|---|---|---|---|
| 4,096 spread rows | 4,096 | 0.2 | 4 | 6 |
| the last 64 steps' hashes | 4,096 | 0.3 | 13 | 0 |
| every logged hash | 500,032 | 15.6 | 1,000 | 0 |
| every row, as without a fingerprint | 1,000,000 | 23.0 | 1,000 | 1,000 |

The rows to come are those that the resumed run trains on, and the log knows nothing of them. Edits of trained rows cost nearly a whole read to find, and `replay` finds them already.
Only a read of every row finds both, which is what a class gets that states no fingerprint. To ignore the fingerprint would keep a class of a billion such rows from starting for six hours.

**Test:** `tests/data/test_ranks_rows.py` and `tests/cluster/test_other_rows.py`.

**Cost:** 16 more reads at each start, one for every 16 rows, and a host reads one row at a time.
