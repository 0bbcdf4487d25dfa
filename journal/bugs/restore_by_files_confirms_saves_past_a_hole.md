# A restore under a live job left a hole in the log (K2)

**Found by:** a model, testing the `history` part, with `restore_by_files_confirms_saves_past_a_hole`.

**How it showed:** The hosts ended with 75, and the advised rerun with 3.

**Cause:** The leader appended entries that the restore hadn't listed, or the folder was swapped between its look and its write.

**Fix:** As in 0.4.0, a writer that finds one recent cut in the log sets its later entries aside. In a directory it also looks at the previous entry's file after each write. A first version read that entry again, which broke the simulator's limit on store calls.

If the leader is killed before it notices, the next start closes the hole. Hosts start together, so only the first to copy an entry aside deletes it. A first version let the others go on while it did, and one of them called the log damaged.
A start leaves the hole if the job has saved since and all of those checkpoints are there: entries may then just be lost, and `recover` keeps the later state.

That fix worked only if an entry past the hole carried a state. Its test had a save there, unlike the expected failure that it replaced, which a reviewer showed still to fail (`hole_of_a_killed_leader_stays_without_a_later_save`). A start now takes the state before the hole, unless one of the hole's checkpoints is left, and the old case is a test again. The script still failed then, since a real start reads the log before that repair. If the job logged as many entries as the restore removed, the start still takes it for damage.

That reviewer found that the hole also stays if the backup was just one entry behind (`restore_of_a_fresh_backup_still_leaves_a_hole`). We left that: the store is then exactly as after the loss of one entry, and setting the later ones aside would give up confirmed saves. `recover` goes on, and loses nothing.

**Test:** `tests/store/test_sweep.py`: `test_a_restore_that_lists_and_then_deletes_leaves_no_hole` and the two after it. `tests/store/test_passing_faults.py`: `test_nor_past_the_end_of_a_backup_that_is_swapped_in`.

**Cost:** Two `stat` calls for each entry, and a listing of the log at each start on a live or killed job.
