# A live job deleted checkpoints as they were restored

**Found by:** a model, testing the `store` part, with `store/restore_under_live_job_deletes_restored_checkpoints`.

**How it showed:** A restore put back `checkpoints/` before `log/`. The next save deleted them, and the rerun ended with
code 3.

**Cause:** Every save swept all that the log had ever retired.

**Fix:** A save deletes only what was just retired, and folders that this log never committed and that aren't whole. The
check that the log is still the writer's own now compares its last entry, where it had only asked whether one was there.

**Test:** `tests/store/test_sweep.py`: `test_a_save_deletes_nothing_that_is_being_restored`, and
`test_a_sweep_deletes_nothing_under_another_log_of_the_same_length`.

**Cost:** None. A generation that starts in the middle of such a restore still sweeps what its log retired, so the guide
says to stop the job first.
