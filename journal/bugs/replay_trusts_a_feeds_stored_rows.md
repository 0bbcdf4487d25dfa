# A replay trusts a feed's stored rows

**Found by:** the project's own list of known issues (K75).

**How it showed:** `replay` gives "equal" without calling the function.

**Cause:** That is its promise: a committed step replays from the store alone.

**Fix:** None, as this is no bug. The rows are the run's data, and a replay checks them against the log's hashes, as it checks token files against their fingerprint. It says of neither how they were made.
A second call couldn't show that either. A judge's or a timer's rewards needn't repeat, so a difference would accuse a sound run. The function may also have been mended since, and the run holds no code.

**Test:** `tests/audit/test_fed_runs.py`: `test_a_replay_checks_a_job_without_calling_its_function`, and `test_harmed_rows_are_named_and_never_replaced_by_others`.

**Cost:** None.
