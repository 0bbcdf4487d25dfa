# Checking the fixes of 0.7.0

The known wrong answers of 0.6.0 were fixed by rules for their kinds. Someone who had written none of those fixes then tried other inputs of each kind,
and read every changed test. It was one short check on four crowded cores, so each trial ran once.

## What was found

| Found | How | Fix |
|---|---|---|
| Sound int64 token files were refused as TFRecords: 3% of large files of GPT-2's tokens, and 8% of files of characters | 700 slices of real text for each layout and type | A TFRecord is known by the CRC of its first length. None of the same slices is refused for that now. |
| About one short uint32 file in 100 "stated its length", so a folder of them was nearly always refused | the same | If a count is no wider than a token, a second file must show that sign too. A lone file can still be refused. |
| A JSON header was trained on, and so were the zeros in uint32 files of 4 to 16 kinds of token that were read as uint16 | 37 other layouts | Both are refused. |
| A web server's page with an ETag and `application/octet-stream` was taken for a run's file | a fifth kind of page in `test_every_request.py` | A reply is spared the listing only if its ETag has S3's or Azure's form. A store with other ETags now pays a listing for each file that is new to it. |
| A dataset class whose rows kept coming was called stuck | 1.5 s a row, with a watchdog of 6 s | The script tells the waiting rank of each row, and the watchdog counts that. |
| Seed 106 of the schedules with amendments | it fails every time at 2f68bdb1 | The checker was wrong, as its fixer had thought. See below. |

In seed 106 the only checkpoint was damaged, and the leader rightly logged an ending with code 3. A rewind to step 0 landed before the hosts exited,
so the checker saw no kept checkpoint, and no reason. It now judges an ending when that is logged, and excuses only exits with that ending's text.
Later commits had shifted the seed's schedule, so a directed test holds the scene.

## What held

| Kind | Tried |
|---|---|
| Three hosts | A mixture of real texts through the command line, with a kill and a join. All 900 digests equalled the reference's, with the tree and again with integer sums, the delay and Muon. |
| Bursts and drops | 160 steps of random scales from 1e-12 to 1e12, with skipped steps, increments and three kills. 61 steps were retried with AdamW, and 68 with the delay in two stages. Digests, replays and the plain interpreter agreed. |
| `restore` | Under a live job in MinIO, at a prefix with a space, a plus and an accent, and two at once. In a directory, killed after five different writes, at least three under the live job. Each run ended with the reference's digests. |
| Gateways | 32 kinds of page and error, at six sets of places in each of 12 kinds of request, on new and used clients. No result was wrong, and no failure was remembered. |
| Forks | Of a run with three amendments, by its first config, by none and by an edited one, and a fork of a fork. A fork doesn't take an amendment that begins after its step. |
| Mixtures | No row repeated through amendments and forks, also in a run that 0.6.0 began. Twin sources shared 10 of 240 row numbers in a new run, and 220 of 220 in the old one. |
| Dataset classes | Rows that depend on the process, a pool of workers, PyTorch's `Subset`, a mixture with held-out rows, and a job in a thread. |
| Chats | 25 chats under four templates, against what `apply_chat_template` drops. 42 saved forms of one file gave the same tokens, other tokens for other text, or a message with the cause. |
| Held-out leaks | Shuffled documents, and texts of 6 to 50 tokens, were refused. Disjoint ones and a common prompt passed. |
| Exports | 13 stock classes, and float16, LoRA, dropout and resized ones, passed. Six edits, down to one part in 100,000, were refused. |
| Finite masks | Ten ways to write one, with a huge score. Each agreed with PyTorch or stopped. |
| TP | Degrees that divide neither the layers nor the ranks were refused by `train`, `join` and `plan`, in new and stored runs. |
| A void by vote | When every machine errs alike, a sound run goes back to its start. Its pinned, `keep_every` and newest checkpoints keep their files, which a test now shows. The others of the last `keep` are deleted. |

## Judged, and left

- **A feed that fails in the only script** ends the job, and hosts without a script end with code 75. That is right: no host has a function that may be called.
  With several scripts, hosts with a sound function went on in four scenes, and none of them was blamed. When three hosts fail at one step, the failure is the job's, and a fourth script isn't tried.
- **A callback that outlasts three watchdogs ends a job with a dataset class.** Under 0.6.0 ranks read their own copies and went on. It is a listed upgrade step.
- **S3 Express and SOCKS proxies** were in no page of 0.6.0.
- **These still pass as bare tokens**, unless a value is outside the vocabulary: a header of numbers with no length, lengths as narrow as a token, floats, big-endian tokens, and the zeros of a file that was never filled.
- **Leaked texts under 32 tokens pass** if a token starts each and `documents` isn't set.
- **One parameter's gradient that drops** is noisy in that step: 4 times its size after a drop of 100. If it drops in every second step, so is each of those.
- **Gemma 2 after `.bfloat16()`** needs `--as-class`, probably because the cast rounds its rotary frequencies. Loaded in bfloat16, it exports.

## The changed tests

No stored file of a release has changed. Deleted tests went with their mechanisms, and refusals became comparisons with the reference.
14 s are enough for the callback that outlasts a watchdog of 6 s: where callbacks aren't excused, that pause caused two restarts. Two tests had lost something:

- `test_the_index_finds_just_what_a_plain_search_does` no longer checked where a match lies. It does again.
- The storms' check skipped the traces of retried steps. A first try leaves a trace and no time, so only that direction is now excused.
