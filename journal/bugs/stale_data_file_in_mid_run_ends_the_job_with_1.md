# A stale token file ended a job for good

**Found by** the tester of clients and connectors, a model: `connectors/stale_data_file_in_mid_run_ends_the_job_with_1`.

**How it showed.** ESTALE from `stat` gave a traceback and code 1 in mid-run, and code 2 at a start.

**Cause.** Only errors inside `userfiles.opened` were sorted into passing and lasting ones.

**Fix.** A mapped file whose size can't be had is opened again. Any other passing error with a file's name is sorted where it leaves a process or the command, so that no single call can escape.

**Test.** `tests/data/test_patterns.py`: `test_a_stale_file_is_opened_again`, `test_a_passing_error_of_any_call_gives_75`.

**Cost.** None.
