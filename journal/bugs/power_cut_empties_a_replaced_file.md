# A power cut emptied a replaced file

**Found by:** the tester of the core, with `power_cut_empties_a_forks_note` and `power_cut_after_a_backup_lets_a_wrong_fork_pass`.

**How it showed:** After a cut soon after `fork` or `backup`, a fork's note and a parent's list of forks were empty. A sound fork was then unproven for good, and a wrong one passed.

**Cause:** A directory synced a replaced file's bytes only under `checkpoints/`. Later callers relied on it elsewhere.

**Fix:** It syncs them everywhere but in `cluster/` and `traces/`.

**Test:** `test_a_replaced_file_has_its_bytes_on_disk_before_it_has_its_name` in `tests/store/test_files.py`.

**Cost:** One sync for each such file. No step waits for one.
