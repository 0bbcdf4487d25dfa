# A sweep followed its path into a restored folder

**Found by:** a restore test that failed once under load ([promise-check](../promise-check.md)). The test was then made to wait for the deletions to end.

**How it showed:** A leader checked that the log was its own, the run's folder was swapped for a backup, and the leader deleted the backup's checkpoints.

**Cause:** The look at the log and each deletion found the folder by its path again.

**Fix:** The sweep opens the run's folder once, and looks and deletes through that handle. A bucket has no such handle, and a copy over the run's own
files is the same folder. There the guide still says to stop the job first. The backup itself is never touched.

**Test:** `tests/store/test_sweep.py`: `test_a_folder_that_is_restored_in_the_middle_of_a_sweep_loses_nothing`, which swaps before each of three deletions.

**Cost:** One `open` for each sweep.
