# A stated fingerprint hid rows that depended on the script's threads

**Found by** a tester of the fixes to data, a model: `data/row_0_is_read_with_the_scripts_threads`.

**How it showed.** A class with a `fingerprint` kept a mean that it computed at its first read. A restart on other cores trained on other rows in silence, and a replay accused the run.

**Cause.** Row 0 is read when the job is made, with the script's threads. So is whatever `__init__` computes.

**Fix.** A run records `row_samples`, a hash of 16 rows of each such class. A restart, fork or replay with another hash is refused, and told to set the first count of threads.
Hosts compare it too, as they may begin a run together. Ranks refuse a value that a module keeps, and now advise one thread. The script still fails, as it wants both runs to train.

Reading row 0 with one thread was rejected: it would change the bits of a 0.3.0 run on such a class, and wouldn't reach `__init__`.
Rows outside the sample aren't compared, and [a run of 0.3.0 or earlier has no sample](old_run_has_no_hash_of_its_rows.md).

**Test.** `tests/data/test_stated_rows.py` and `tests/frozen/test_row_samples.py`.

**Cost.** A key in a script's sources, and 16 more rows read at each command. Such a class needs one count of threads for the whole run.
