# A damaged `run.json` failed every backup

**Found by:** the tester of the operator's tools, a model, with `damaged_run_json_fails_every_backup_for_good`.

**How it showed:** `verify` and `backup` gave 3, `recover` changed nothing, and `prune` refused the step.

**Cause:** No load needs that file, so `recover` didn't look at it.

**Fix:** `recover` makes it again from the log as it was at that save, and checks it against the manifest's hash. If those entries are lost too, it names the file. Setting the checkpoint aside would have given up sound weights.

**Test:** `tests/store/test_repairs.py`: `test_a_checkpoints_description_is_rebuilt_from_the_log`.

**Cost:** Two more reads for each kept checkpoint in `recover`.
