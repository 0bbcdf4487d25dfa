# Restoring a backup

**The problem.** Restoring meant copying files with another tool, and people do that under a live job. The job's sweep then deleted checkpoints that had just been copied, and its next entries landed behind a hole.
Release 0.6.0 guessed at such copies from files' change times, a quiet second, and a window of ten minutes. Two expected failures and two lines of the README said where the guesses still failed.

## The options

| Design | Verdict |
|---|---|
| Add more signs of a copy | Rejected. Nothing can fence `rsync`, and a copy that skips equal files leaves no sign at all. |
| Move the run aside, and rename a copy into its place | Not built. A bucket has no rename. It also forgets voids and bars that came after the backup. |
| Cut the log back to the backup's | Not built. It deletes confirmed entries, a kill leaves a hole, and generation numbers would be used twice. |
| Keep the log, copy the files in, and append one rewind | Chosen. It deletes nothing, and the commit point is an ordinary log entry. `recover` already knew how to take up a checkpoint. |

`restore` holds the lease, and first ends any live generation with a rewind to the run's last step, which voids nothing. The lease alone would not do, since a `reference` holds none.
A log that is shorter than the backup's gets no such fence, which would part the two. The backup's own entries fence it.

A sweep can lag behind its log, so it now reads the log's tail before it deletes, and spares whatever is kept there. That costs one more reading of the tail for each sweep that has garbage and a newer entry. It was not timed.
A leader that is paused between that reading and its deletion can still remove the restored checkpoint. Copying it under a new generation's name would close that, but would change its manifest's hash. The backup still has it.

## What it costs

A copy by another tool under a live job now needs `restore` or `recover` in cases that used to heal by themselves.

## Tests

`tests/history/test_restore.py` kills a restore at each write, restores after nine kinds of loss, and restores under a live job of two hosts.
