# A live job deleted checkpoints as they were restored (K1)

**Found by:** a model, testing the `history` part, with `restore_under_a_live_job_loses_the_restored_checkpoints`.

**How it showed:** All three went at the next generation, and the restored run gave code 3.

**Cause:** Each generation deleted all that the log had ever retired.

**Fix:** `cluster/swept` records how far deletions are done, and a committed folder that comes back stays. Sweeping only at a cold start wouldn't do, since a scheduler restarts jobs during a restore too.

`restore_under_live_job_deletes_restored_checkpoints` then failed once on crowded cores. By reading, the copy can come between a checkpoint's retirement and its deletion. So a folder that a save retires also stays for ten minutes if one of its files was written after a later save of the live job.
That was only half of it: the script still failed in four of six crowded runs. A trace showed the copy between the deletions of the manifest and of the rest, so the sweep now looks again before each.
A folder can't stay for good, since `chmod` and a backup by hard links look the same.

It then failed in 2 of 30 crowded runs. A trace of one showed the whole copy within the 40 ms of the folder's own deletion. So in a directory, the sweep moves the files away first, and gives them back if one has changed.
A tester of that fix found that a lower layer of an overlay can't rename a folder, so that nothing was deleted. Such a folder is now deleted in place.

It still failed in 1 of 86 crowded runs, and in 2 of 97 with each sweep traced. Both traces showed a shard of 0 bytes with its old time: `cp` was opening it, and ext4 empties a file before it stamps it. So a folder with an empty file now waits for the next sweep.
We had guessed at a generation's first sweep, which made no such check. That was a gap too, but not this one, and now every sweep checks. Only `backup` skips it in its own copy, and says so itself: the earlier sign, a missing `cluster/`, doesn't hold in a bucket.
Of 200 crowded runs since, 192 passed and none failed. In 8 the script's own copy or deletion met a changing folder, and gave no verdict.

**No fix is possible for the rest.** A tool that skips equal files, as rsync does, touches nothing of a checkpoint that the job still keeps. Until it gets to the log, the store is just as without a restore, and then the job must delete what it retires. A bucket also can't look and delete in one request: a delete can depend only on the ETag, which equal bytes keep.
Putting the manifest back after a second look would pass the expected failure, but only moves that window. A delay before every deletion would keep hundreds of checkpoints, and a restore can outlast any.
The job deletes such a checkpoint only because it has newer whole ones, and the backup is untouched. The next start now says to copy the checkpoints again, and a test follows that advice.

**Test:** `tests/store/test_sweep.py`: `test_no_later_generation_deletes_again_what_is_being_restored` and `test_nor_what_a_restore_copies_over_just_before_it_is_retired`, and the next.

**Cost:** A small write and two listings for each sweep that deletes, and three listings for each folder. A folder that is copied back takes space until it is pruned.
