# `train` was refused beside a fleet with `min_hosts`

**Found by:** a model tester of the fixes to the job in force.

**How it showed:** With a live fleet's own config, `train` ended with code 2: "cluster.min_hosts: 2 against 1". After an amendment of that key it was refused too, even for a finished run.

**Cause:** The fix for its endless wait lowered the value and still presented it as one that the user had given. It refused an amended value whoever else was there.

**Fix:** A value that is too high for its own hosts counts as not given. An amended one is refused only if the run is unfinished and no generation is under way.

**Test:** `tests/job/test_in_force.py`: `test_train_does_not_contest_a_fleets_min_hosts`, `test_train_has_nothing_to_wait_for_in_a_finished_run`.

**Cost:** The log doesn't show a crash, so after one `train` waits for an amended number of hosts, and says why.
