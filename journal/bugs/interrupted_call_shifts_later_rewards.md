# An interrupted call shifted the rewards of its process's next job

**Found by:** the reviewer of the last fixes, a model, with `ctrl_c_in_a_feeds_call_shifts_later_rewards.py`. Release 0.5.0 doesn't have it.

**How it showed:** After Ctrl-C, a second `train` in the same process gave each question the last one's answer.

**Cause:** The interruption left a checker's answer unread, and only the first job knew that no call may follow.

**Fix:** A process in which a call was interrupted is refused any job with a feed's function. A first Ctrl-C lets the call end, so that a notebook can go on. The reference interrupts none.

**Tests:** `test_ctrl_c_lets_a_call_end_so_that_its_process_can_train_again` and the next, in `tests/api/test_feeds_process.py`.

**Cost:** After Ctrl-C, `train` returns only when the call does, or after ten times its longest call. In its first call only a second Ctrl-C, or three watchdogs, end that wait. A script that catches a SIGTERM's stop in a call must start a new process.
