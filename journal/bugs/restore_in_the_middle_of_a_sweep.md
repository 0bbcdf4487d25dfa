# A sweep followed its path into a restored folder

**Found by:** a restore test that failed once under load ([promise-check](../promise-check.md)). The test was then made to wait for the deletions to end.

**How it showed:** A leader checked that the log was its own, the run's folder was swapped for a backup, and the leader deleted the backup's checkpoints.

**Cause:** The look at the log and each deletion found the folder by its path again.

**Fix:** The sweep and `prune` open the run's folder and its `checkpoints/` once, and delete through those handles. The first fix had only the sweep
and the run's folder, and a model that tested it lost 135 of 150 restored checkpoints with `cluster/deletions_follow_a_path_into_a_restored_folder`. A bucket has no such handle, and a copy over the run's own
files is the same folder. There the guide still says to stop the job first. The backup itself is never touched.

**Test:** `tests/store/test_sweep.py`: `test_a_folder_that_is_restored_in_the_middle_of_deletions_loses_nothing`.

**Cost:** Two calls of `open` for each sweep.
