# Restores that were paused, abandoned or mistyped

**Found by:** a model tester, with real commands, before the new `restore` was released.

**How it showed:**
1. A restore was paused past its lease. It woke and replaced the manifest of a checkpoint that the job had committed meanwhile.
2. A restore of step 10 was abandoned. The run trained to step 40, was backed up, and was lost. `restore` then went on from step 10, with code 0.
3. A retry with a mistyped `--step` was refused. The next `backup` deleted the checkpoint that the cut restore had been reading.
4. With swapped arguments, `restore` wrote to an earlier release's backup in a bucket.

**Cause:**
1. The restore chose generation numbers that nothing reserved, and took another manifest under its name for damage.
2. Only the run's own log was asked whether the run had gone on, and an empty place has not.
3. Each restore replaced the hold, and released it when refused.
4. An unmarked backup was known by having no `cluster/`. A bucket writes `cluster/settle/` with each log entry.

**Fix:**
1. A job's number is above every folder's. So the restore makes the folder, and then checks that it still has the lease and that the log is unchanged. It never replaces a manifest.
2. The backup's log is asked too. If either has gone on, the user names the step.
3. A restore that refuses the step puts the earlier hold back.
4. `cluster/settle/` doesn't count.

**Test:** `tests/history/test_interrupted_restores.py`.

**Cost:** The lease and the log's tail are read twice for each renamed folder, which was not timed. A cut restore into a new place now asks for `--step` if the backup has been updated since.
