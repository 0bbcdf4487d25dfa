# A backup followed a run that had started over

**Found by:** a model tester, before the release.

**How it showed:** A run's only checkpoint rotted, and the job began again from step 0. After the next `backup`, `restore` gave step 20, though the backup had sound files of step 200. If the run had retired that checkpoint, `--step 200` was refused too.

**Cause:** Such a run used to end with code 3, and its `backup` with it. Now its log goes on with early checkpoints, and the backup took that log.

**Fix:** `backup` leaves the copy as it is while its last checkpoint is whole, is on the run's history, and is past all that the run has saved since it lost its own. It ends with code 3, and names `restore`.

**Test:** `tests/history/test_interrupted_restores.py`: `test_a_backup_keeps_its_lead_over_a_run_that_has_started_over`.

**Cost:** No backup is made until the run is restored, rewound or back at that step. Each backup opens both logs once more.
