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
That was not enough. A leader that was paused after that reading, or a deletion that a gateway held up, still removed the restored checkpoint. The reading stays for `recover`.

## Names that were retired

| Design | Verdict |
|---|---|
| Check the log or the lease before each deletion | It was there, and failed: a request can land after its sender is dead. |
| Delete by version or ETag | Not built. A directory has neither, and a restored file has the old ETag. |
| Add a suffix to the folder's name | Not built. Every rule that knows a checkpoint by its step and generation would need a third number. |
| Copy it as a save of a new generation | Chosen. The sweep's rules hold unchanged, and a copy that is cut off is an ordinary failed save. |

Soundness and evidence are judged under the old name, since voids know checkpoints by it. Only the adopted state has the new one. Folders that the log still names are mended in place, since nothing may delete them.

## A backup during a restore

| Design | Verdict |
|---|---|
| `backup` waits for the restore's lease | Not built. A restore that is paused or killed loses its lease, and its retry then finds the ruined state. |
| `backup` refuses until the restore has ended | Not built. One abandoned restore would stop all scheduled backups. |
| `backup` goes on, and spares the state that a hold names | Chosen. Nothing waits, and no clock is involved. An abandoned hold costs one set of checkpoints. |

The seeded test of random histories found two mistakes in the first version. A `prune` during a restore gave code 3, where it should give 75. And a retry took the updated backup if its last checkpoint was the same, which left out one that had been pruned meanwhile.

## What it costs

A copy by another tool under a live job now needs `restore` or `recover` in cases that used to heal by themselves.

## Tests

`tests/history/test_restore.py` kills a restore at each write, restores after nine kinds of loss, and restores under a live job of two hosts.
