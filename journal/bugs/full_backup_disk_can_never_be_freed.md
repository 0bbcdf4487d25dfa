# A backup's full disk could never be freed

**Found by:** a model, testing the `store` part, with `full_backup_disk_can_never_be_freed`.

**How it showed:** `backup` failed even after the run had been pruned to fit twice.

**Cause:** It deleted only after it had copied everything.

**Fix:** It first deletes its leftovers that the run has given up. If the disk is still full, it deletes what the run has retired, and tries again. The checkpoint that the copy resumes from always stays.

**Test:** `tests/store/test_backup_damage.py`: `test_it_frees_a_full_disk_of_what_the_run_has_pruned`.

**Cost:** If the second try fails too, the copy's log names checkpoints that are gone.
