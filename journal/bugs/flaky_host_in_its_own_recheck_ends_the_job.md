# A host that errs in its own recheck ends the job

**Found by:** a model tester of the fixes to self-tests (`flaky_host_in_its_own_recheck_ends_the_whole_job`). No earlier release had it.

**How it showed:** A host failed its self-test, passed the next, and erred in [the recheck](unwitnessed_self_test_leaves_wrong_steps.md). All four hosts of a sound run ended with code 4.

**Cause:** A step that differs doesn't show which host erred, or whether the log is wrong.

**It stayed open at first.** Barring the host that had failed was tried, and undone. If another host erred, it barred the sound one and voided its 600 sound steps, and with no spot checks the run ended on wrong weights (`other_hosts_error_in_a_recheck_bars_the_mended_one`).
The new search goes on if the error was a passing one, or if a spot check names the host. If neither, the job still ends. To leave the failed host out of the redo was not built: it would come back, unbarred, and train wrongly.
The recheck stays, since without it runs finished on wrong weights.

**Test:** `test_a_host_that_passes_its_retry_and_errs_in_its_own_recheck_is_barred` in `tests/cluster/protocol/test_failed_self_test.py`, which is expected to fail. `test_blame_in_a_recheck.py` beside it guards against the failed fix.

**Fixed later (K40):** The host now sits out its own recheck, and a failed self-test puts it in doubt. Its new steps are rechecked, and juries name it ([stored verdicts](../stored-verdicts.md)). The test is now `test_a_host_that_passes_its_retry_and_errs_is_barred_and_ends_no_job`. A lone machine needs `readmit` after a reinstall.
