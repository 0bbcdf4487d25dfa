# What is left in a bucket

One run of the [promise check](promise-check.md) failed because MinIO still listed the folder of a save that
was never committed, 16 generations later. MinIO had been paused during that save, and a rank killed.

**MinIO leaves such a folder when a `PUT` is cut off, and it holds no object.** The sweep has nothing to
delete. Looking for this found two faults in samebits, which are fixed.

All figures are from MinIO 2025-01-20 on one ext4 drive, over loopback, on 8 cores shared by up to five experiments.

## Reproducing it

`python -m journal.experiments.left_in_a_bucket FAULT TRIES KIB` starts a writer of four threads, applies
one fault at a random moment, and repeats that with a new folder. Then it sweeps, and looks at the
listings and the drive.

| Fault | Shard, KiB | Tries | Folders still listed | Objects in them | Data with no `xl.meta` | Empty directories |
|---|--:|--:|--:|--:|--:|--:|
| none | 256 | 300 | 0 | 0 | 0 | 0 |
| the folder is deleted while the writer goes on | 256 | 300 | 0 | 0 | 0 | 0 |
| pause MinIO, kill the writer, resume | 256 | 300 | 37 | 0 | 32 | 10 |
| the same | 64 | 300 | 6 | 0 | 0 | 6 |
| the same | 16,384 | 100 | 3 | 0 | 1 | 2 |
| kill the writer, with no pause | 256 | 300 | 23 | 0 | 19 | 8 |
| kill MinIO and the writer | 256 | 100 | 9 | 0 | 3 | 6 |

MinIO's `RenameData` moves an object's data to `NAME/UUID/part.1`, returns if the request has been
cancelled, and only then moves in `NAME/xl.meta`, which makes it an object. A small object's data is inside
`xl.meta`, so it can leave only an empty directory.

| On the drive | Listing of `checkpoints/` | Of the folder | With no delimiter |
|---|---|---|---|
| an empty directory `NAME/` | shows the folder | nothing | nothing |
| `NAME/UUID/part.1` | shows the folder | `NAME`, as a prefix | nothing |

The failed run recorded only the folder's name, so it can't show which of the two it met, or rule out an object.
But the same faults give the same symptom here, and 1,100 kills left no object.

## It can't be deleted

| Tried, on planted remains | Empty directory | Data with no `xl.meta` |
|---|---|---|
| `DELETE` of the name, singly or in bulk | stays | stays |
| `PUT`, then `DELETE`, of the folder's name or of a sibling | stays | stays |
| `PUT`, then `DELETE`, of the name | goes, but no listing gives the name | stays |
| `DELETE` of the folder with `x-minio-force-delete` | not tried | goes |

samebits doesn't send that header. In a bucket that keeps versions it erased the old versions too, which the
owner had chosen to keep. The remains cost at most one shard for each `PUT` that was cut off. With 37 such
folders a sweep took 24 ms, against 2 ms with none.

A bucket that keeps versions costs more, since MinIO lists every folder that was ever deleted. A sweep took
14 ms with 1 of them and 124 ms with 301. The sweep could remember what it has deleted, but would then miss a late
`PUT`. [formats.md](../docs/reference/formats.md) says to let old versions expire.

## samebits took the remains for files

A listing merged prefixes with objects, and three readers trusted it. They now use `Store.files`, which leaves
prefixes out. `python -m journal.experiments.listed_but_missing` shows the first two with real faults.

| Reader | What went wrong | Before | After |
|---|---|---|---|
| The search for the log's end | After a writer of 200 kB entries was killed, the log was called damaged and wouldn't open. | 6 of 600 kills | 0 of 1,500 |
| The check of shards before a commit | MinIO lost power between its two renames. The acknowledged shard was gone but listed, so its checkpoint could be committed. | 2 of 128 lost shards, in 340 cuts | 0 of 250, in 600 cuts |
| The lease | It was read again for ever. A lease is too small to leave data, so this was only planted. | | |

The second broke promise 2, though loading would have found the shard missing and fallen back.
The counts are small, so `tests/store/test_remains.py` plants the remains. Its tests of these three failed before the fix.

## A leader that died after the last save

Sweeps followed a save or the start of a generation. If the leader died after the last save, its successor
had neither, and ended the job with retired checkpoints in the store. In the simulator, with the old leader's
deletions held up, 8 folders stayed where 3 were kept. A leader that takes over a live generation now sweeps.
This wasn't the check's failure, which had 16 more generations.

A host that wakes after the end could still leave its shards, since nothing swept a finished run.
[That is fixed too](bugs/nothing_sweeps_a_finished_run.md).

## Wrong guesses

| Guess | Finding |
|---|---|
| The pause is needed | A kill alone left 23 folders in 300 tries. |
| The folder is always empty | Of 87 remains, 55 held data, and for those the folder's own listing isn't empty. It shows a prefix, and no object. |
| A late `PUT` landed after the sweep | It may, but the next sweep lists afresh and deletes it. |
| The sweep remembers a folder as deleted | It keeps no state. |
| Deleting races with a `PUT` inside MinIO | Nothing stayed in 300 tries. |
| An unfinished multipart upload | samebits makes none, and MinIO's folder for them was empty after every run. |
