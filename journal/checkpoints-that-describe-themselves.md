# Checkpoints that describe themselves

## The problem

A backup of a live run, or a partial restore, has a log and checkpoints of different moments. Release 0.4.0 repaired that at every start, from what it could infer.
A manifest had only a hash of its amendments, so `older_log.py` tried up to 4,096 histories to match it, `lost_sources.py` tried subsets of JSON keys, and `old_checkpoints.py` trained for up to ten minutes.
`holes.py` moved entries out of the log if their loss looked like a restore. Each wrong inference became a bug with a case of its own, and making every step a checkpoint would have multiplied them.

## The design

- **`run.json`,** beside each manifest, has the log's state and head at that save, and copies of the specs and sources. The manifest has its hash.
- **A start only checks** (`store/restores.py`). It refuses if the files show a void, a rewind or an amendment that the log lacks, two histories, or a later checkpoint while the log's last is gone.
- **`recover`** picks a checkpoint, and appends one `rewound` entry with the whole `adopted` state. The fold only checks that state. So a later release can change how it is made, and old logs still add up.
- **`backup`** copies checkpoints first and the log last.

## Options that lost

| Option | Why not |
|---|---|
| Refuse whenever the log lacks the entry that any checkpoint names | A tool that takes `log/` first gives that on every copy of a live run. The description shows whether the lost entries matter, and lost steps alone come again with the same bits. |
| Put the state in the manifest | Every host reads the manifest at every recovery, and none needs the state. A damaged description now costs no checkpoint either. |
| A new type of entry for a recovery | Every reader of steps already drops those after a `rewound` entry. |
| Move the fall-back to a retired checkpoint into `recover` | `rsync` takes `checkpoints/` before `log/`, so its slow copies need it, and the log's digest proves such a checkpoint. It stays in the leader, but no longer takes voided ones, or those with no digest. |
| Drop the copies of files in log entries | An amendment that no checkpoint has followed has no other copy. They are matched by hash, so they are no guess. |
| Void back to the fault's step in every restored log | Undoing a mistaken rewind from step 10,000 would then void all those steps, for a fault at step 150 of the other history. A note still says which logs it reaches. In any other, `recover` bars the host and voids nothing, and the hosts recheck its steps. That replaced a search of old generations for the host's work. |

A recovery has to be remembered, or the checkpoints that it passed over would stop the next start. Marking their folders fails on a full disk or a shared one, so the state has `outdated`, the highest generation that any folder then had.

## What it cost, and what went wrong

The aim was 800 fewer lines of source. The change removed 1,049 and added 1,109: `recover` has 312, `backup` 171, and the smaller manifest about 90.
That estimate had a torn copy forget later voids, and had every slow copy need `recover`. The first would train on from a checkpoint that a file beside it shows to be wrong, so the notes of voids stayed. The guessing went, but not the lines.

- At first `recover` took the newest checkpoint even when nothing spoke against the log's own. It then dropped an amendment that the user had just given, and a second `recover` undid the first one's `--step`.
- Readers dropped the records after a rewind by the entry's state, which after a recovery is further on. So steps of a lost amendment's old spec stayed listed.
- A model that hadn't written the code found that the tests passed `--step` where a refusal advises plain `recover`. Plain, it started a run over unasked, left an amendment behind without a word, and undid a rewind that could mark no folder. It now gives nothing up without saying so (`tests/store/test_plain_recovery.py`), and a rewind records `outdated` too.
- The log's records were kept up to the first amendment that differed, but a lost void parts two histories too.

`tests/store/test_random_restores.py` mixes parts of two moments of a random history, with amendments, rewinds and really wrong steps, and compares every digest with a new run's. 200 seeds passed, and the suite keeps 24.

## A backup that is killed while it copies the log

A storm under load left a backup that asked for `recover`. Its log ended at entry 262, with step 114 as the last save, beside a whole checkpoint of step 119.
`backup` copied entries one by one, on the guess that any beginning of a log is a run. But the copy has only the checkpoints of its old head and its new one.
The test of cuts saved just twice between backups, so every checkpoint in between was one of those. With four saves it fails every time.

Now the new entries go to `log-incoming/` first, one file commits them, and the next writer adds what is left (`store/incoming.py`). That costs one more write for each 1,000 entries, and one for the commit.

| Option | Why not |
|---|---|
| Write the newest entry first | A cut leaves holes, which need `recover`. |
| Let a start take up the later checkpoint | It can't tell this copy from a mixed one, and the steps' records would be lost. |
| Fall back to the earlier backup's checkpoint | The log would still keep checkpoints that the copy never had. |

A cut just before the log had the same flaw: a copied checkpoint or note showed an amendment or a void that the copy's log lacked.
So copied checkpoints are `pending` until they are logged, and notes of voids are part of the commit.

Readers never write, so `status` and `verify` see the shorter log until a writer has come.

## The manifest's size

It had a line for each block, about 50 bytes for 16,384 values. Saves failed from 21B parameters, and every host read all of it.

- *A table at the head of each shard.* A rank that takes a block from its own disk or a peer would need that shard's table first: one more request to the store for each 16 MiB, or one more exchange between hosts.
- *A tag after each block,* which is a checksum of the block's checksum, its id and its shard's checksum. Chosen. The tag travels with any copy of the block, and the manifest's one checksum for the shard checks it. Offsets come from ranges of equal blocks.

Manifests of Llamas with AdamW, from the real partition at TP 8, with 8 ranks a host. No shard was written. Reading is one try on one core of a busy machine, and includes the check that each block is there once.

| Model | Shards | Blocks | A line for each block | Ranges |
|---|--:|--:|--:|--:|
| 2.0B on 64 hosts | 1,536 | 132,629 | 7.3 MiB, read in 0.18 s | 0.44 MiB, 0.02 s |
| 35.9B on 256 hosts | 26,624 | 2,192,737 | 123 MiB, 1.7 s | 5.1 MiB, 0.37 s |

Tags add 16 bytes to a block of about 190 KB. The planner's memory for manifests was not fitted again, so it is now on the safe side.

## The plan for what comes next

No key for these is stored yet. Readers ignore keys that they don't know, so each needs only the next format number, or none if it lands in 0.5.0.

**Every step as a checkpoint.** A step's manifest gets `base`, the `Checkpoint` of the full save, and `sums`, the shards of that step's integer sums, with `previous`, the hash of the step before's manifest.
A `Shard` is any blocks with ids, so sums need no new file format. Coded sums differ in size, so give each rank's piece of a bucket one id, or the ranges won't be short.
Such a manifest names every file of its chain through those hashes, and shares the base's `run.json`: a chain never crosses a generation, and so no amendment or void.
`self_description.file_names` is the one list of a checkpoint's files for commits and backups, and `folders.has_all_files` and `is_whole` are the only tests of one that starts, spares and `recover` use. Those must follow the chain, and `RunState.stored` must keep a base while a kept step needs it.

**Frozen weights, stored once.** Each shard in a manifest already has its own step and generation, which give its folder. So a manifest can name the shards of the run's first save for frozen blocks.
`problem_with` must then allow that, frozen and trained blocks must not share a shard, and garbage collection must keep the folder. `HeldFiles` holds one folder at a time, so it needs a slot for them.
[What was built](frozen-weights-once.md) gives them a folder of their own instead.
