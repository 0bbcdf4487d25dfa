# The advice for a lost spec failed for some runs of 0.3.0

**Found by:** a model tester of backups and upgrades (`advice_for_a_lost_spec_fails_for_runs_of_0_3_0`). No release had it.

**How it showed:** With integer sums or amended text, a new run of the same config didn't have the lost file.

**Cause:** A new run now stores keys that 0.3.0 didn't, so its files have other hashes.

**Fix:** The advice says to use the release that made the file. The script's control shows that this repairs both cases.

**Test:** `tests/store/test_backup_order.py`: `test_its_repair_asks_for_that_release`.

**Cost:** That release must be installed for the repair.
