# An interrupted call shifted the rewards of its process's next job

**Found by:** the reviewer of the last fixes, a model, with `ctrl_c_in_a_feeds_call_shifts_later_rewards.py`. Release 0.5.0 doesn't have it.

**How it showed:** After Ctrl-C, a second `train` in the same process gave each question the last one's answer.

**Cause:** The interruption left a checker's answer unread, and only the first job knew that no call may follow.

**Fix:** A process in which a call was interrupted is refused any job with a feed's function. A first Ctrl-C lets the call end, so that a notebook can go on.

**Tests:** `test_ctrl_c_lets_a_call_end_so_that_its_process_can_train_again` and the next, in `tests/api/test_feeds_process.py`.

**The same after an exception:** That reviewer then showed it for a script that catches its function's error and trains again (`failed_call_then_train_again_shifts_rewards.py`). A function whose code has raised is now refused too, in both trainers (`test_a_function_that_has_raised_is_refused_to_a_later_job` in `tests/api/test_feed.py`).
Release 0.6.0 let an edited function run, to spare a notebook its kernel, and that one could still get the unread answer. Now one failed call bars every feed in its process, in a job that is under way too. The next two tests show that.

**Cost:** After Ctrl-C, `train` returns only when the call does, or after ten times its longest call. In its first call only a second Ctrl-C, or three watchdogs, end that wait. A script that catches a SIGTERM's stop in a call must start a new process.
