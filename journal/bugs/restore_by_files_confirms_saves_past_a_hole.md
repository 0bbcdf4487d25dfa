# A restore under a live job left a hole in the log (K2)

**Found by:** a model, testing the `history` part, with `restore_by_files_confirms_saves_past_a_hole`.

**How it showed:** The hosts ended with 75, and the advised rerun with 3.

**Cause:** The leader appended entries that the restore hadn't listed, or the folder was swapped between its look and its write.

**Fix:** As in 0.4.0, a writer that finds one recent cut in the log sets its later entries aside. In a directory it also looks at the previous entry's file after each write. A first version read that entry again, which broke the simulator's limit on store calls.

A leader that is killed before it notices still leaves the hole, and `recover` then skips it.

**Test:** `tests/store/test_sweep.py`: `test_a_restore_that_lists_and_then_deletes_leaves_no_hole`. `tests/store/test_passing_faults.py`: `test_nor_past_the_end_of_a_backup_that_is_swapped_in`.

**Cost:** Two `stat` calls for each entry.
