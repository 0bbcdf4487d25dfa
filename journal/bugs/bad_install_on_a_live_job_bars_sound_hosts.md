# An install that went bad under a live job barred sound hosts

**Found by:** a model tester of the fixes to spot checks, with `all_fail_the_self_test_mid_job_bars_one_and_hangs`. No release had it.

**How it showed:** All hosts failed their self-test. The first to report was barred, sound steps were voided, and the job waited for `min_hosts`.

**Cause:** A host counted as sound if it had ever loaded, even if it had yet to take this test.

**Fix:** A failed host is barred only once another, which was in the job with it, has passed in that generation or a later one. Until then the failure is only [logged](unwitnessed_self_test_leaves_wrong_steps.md).

**Test:** `tests/cluster/protocol/test_failed_self_test.py`: `test_a_build_that_goes_bad_on_all_hosts_of_a_live_job_ends_it`.

**Cost:** The bar usually comes one generation later. If the job can't start without the bad host, that host ends with code 4, and is barred once a replacement has come.
