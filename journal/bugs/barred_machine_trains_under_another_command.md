# A barred machine trained under another command

**Found by:** the tester of the record under faults, a model (`history/barred_machine_trains_under_another_command`).

**How it showed:** `train --hosts 2` and `reference` committed steps on it.

**Cause:** Under `--hosts` its names are `NAME/0` and `NAME/1`, which weren't the barred `NAME`. The reference never
looked.

**Fix:** A bar on a machine holds for its parts, and one on a part for the whole machine. The reference refuses a
machine that is barred or in doubt.

**Test:** `tests/cluster/test_barred.py`.

**Cost:** None.
