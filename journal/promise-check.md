# Checking the promises from the outside

The simulator and the fault tests were written with the protocol, and read its log through its own
code. They share its assumptions. `tests/promises` was written from the README and `docs/` instead.

## Method

`storm.py` runs real hosts, half by the CLI and half by the API, each with its own size and layout
wishes. `recorder.py` writes down every command, signal, output line and exit code, and what `log`,
`status` and `verify` say meanwhile. `check.py` is a pure function of that record, and doesn't import
samebits. A seed fixes the job and the kinds of fault, but not where they land, so a record that
breaks a promise is kept.

| Promise | Source | Check |
|---|---|---|
| Every step equals the reference, in any layout and after any resume | README 1, 3 | each line, callback, log record and checkpoint digest |
| Only committed steps and saves are shown, in order | protocol | each is in the log, under its generation |
| Nothing shown is lost | protocol | a reader sees all that anyone saw before it began, unless a rewind voided it |
| One history; a replaced leader commits nothing | protocol, formats | each reading of the log is a prefix of the last, and obeys the rules |
| A resume takes the last sound checkpoint; retention keeps what it says | README 2, 4; formats | the log, against the damage that was planted |
| Damage is named, and readers work during training | audit | the result of every call |
| Refusals, exit codes, Ctrl-C raising in the API, no traceback, no process left | README 5; cluster; reference | each exit, against the faults that host got |
| Joins, signals, a slow host, and short pauses and cuts lose no step | cluster | nothing is redone in those rounds |
| Training goes on once faults stop | protocol | every host joins, and their generation saves a new step, within 120 s |
| A save with a forgotten shard isn't committed; retired files go, and no others | protocol, formats | the log, against the lost shards, and the files and manifests at the end |
| A step has a compute time for each host that had leaves | formats, layout | each record, against its generation's layout |
| A lost shard starts a generation; a round did what it is for | protocol | the cause of the generation after each `forget` round, and each resize to many hosts |

46 doctored records each break the check meant for them. Three bugs planted in the real code were
each found in one run of under a minute's faults: showing steps before they are logged, resuming from
an older checkpoint, and dropout that depends on the layout from step 60.

## Findings

Seeds 3 to 23, of 1.5 to 5 minutes each on an overloaded machine, made 1,582 faults, 1,142 generations
and 117,447 steps, and pass the check as it now stands. Seeds 0 and 1 showed the first finding below.
No wrong bit, lost step or lost save was seen in any run.

| Finding | Cause | Now |
|---|---|---|
| After all hosts were lost, the first one back ended with code 2, "don't retry" | It was treated as a fresh start, so its ranks had to divide `tp` and hold the job | `join` on a run that has trained counts as a resize |
| Hosts that were each too small for the job never met | Each took the lease and gave it up at once | The leader holds it for a time-out |
| Such a host waited in silence | It stopped following itself before its own notice arrived | Shown directly |
| A start or an election sometimes took 1 s longer | A call that reached the lease's winner before its write returned was dropped | Kept, and answered |
| The reference lost its last steps before a non-finite one | They were still waiting to be logged | Logged first |
| A cut of 13.7 s ended a generation, with a time-out of 15 s; 11.2 s didn't | TCP doubles its pause between retries | Retries now come each second, where the kernel allows it (starvation.md) |
| "Train again" doesn't repair an older checkpoint | Only the last is loaded | The page says so |
| `status` lists an idle host that has left | No generation starts for it | The page says so |

The check was wrong three times. It expected the reference to measure the held-out loss, an idle host
that leaves to start a generation, and an idle host that was cut off to miss no step. Held-out losses
must now agree between layouts, and only a generation with an idle host may show a gap.

A second reading found two of those corrections looser than they had to be. The check would have passed
with no held-out loss at all, and one idle host excused a gap on every host. Now that loss must appear
exactly where it is due, and no more hosts may show a gap than are idle.

## Runs before the last fix

These ran the source of commit `092612a`, two at a time on 8 shared cores, once each. Seeds 33 and 36 were
added because the first four didn't draw the third job. All six pass the check, before and after it was tightened.

| Seed | Store | Job | Minutes | Faults | Generations | Steps | Broken promises |
|--:|---|---|--:|--:|--:|--:|--:|
| 1 | directory | GPT-2, fp32 | 5 | 134 | 88 | 10,651 | 0 |
| 2 | MinIO | masked Llama, fp32 | 5 | 114 | 77 | 11,680 | 0 |
| 31 | directory | GPT-2, bf16 | 5 | 142 | 86 | 11,075 | 0 |
| 32 | MinIO | masked Llama, bf16 | 5 | 127 | 91 | 6,109 | 0 |
| 33 | directory | tied Llama, fp32 | 3 | 78 | 49 | 5,722 | 0 |
| 36 | MinIO | tied Llama, bf16 | 3 | 79 | 57 | 7,799 | 0 |
| all | | | 26 | 674 | 448 | 53,036 | 0 |

Reading the code found what these faults can't: the second write after a log entry did nothing for a
shard that MinIO had already forgotten. With a shard deleted after it was written, its manifest was
still stored and counted. Since `42a2d3a` the writer lists the shards first, and commits no such save.

## Runs after that fix

These ran commit `f618537`, which has that fix, two at a time on 10 shared cores, once each for 3.5 minutes.

| Seed | Store | Job | Faults | Generations | Steps | Broken promises |
|--:|---|---|--:|--:|--:|--:|
| 1 | directory | GPT-2 | 101 | 57 | 9,712 | 0 |
| 2 | MinIO | masked Llama | 69 | 45 | 16,831 | 0 |
| 33 | directory | tied Llama | 91 | 57 | 10,957 | 0 |
| 34 | MinIO | GPT-2 | 108 | 79 | 7,694 | 0 |
| all | | | 369 | 238 | 45,194 | 0 |

The fix was tried apart from these, in six runs. A proxy before MinIO deleted one shard when the manifest
of a first, middle or last save arrived. No such save was shown or logged, and `verify` passed. Each job
then reached its end with the reference's digests, by itself or when the same command was run again.

| Command | Runs | After the shard was lost |
|---|--:|---|
| `train` on one host | 3 | It named the shard and ended with code 75, after three time-outs (45 s by default). |
| `train --hosts 2` | 2 | The other host took over from the save before, and finished alone with code 0. The cause shown was that the leader "could not reach the store". |
| `reference` | 1 | It named the shard and ended with code 75 at once. |

## Reaching the fast paths

The small jobs never claim blocks of a product, run threads, or write a shard directly or in several
parts. `--large wide` and `--large heavy` do, and the `ext4` store is an image on a loop device, where
direct writes really pass the page cache. Counters in a copy of the source showed what each run reached.

| Seed | Store | Job | Faults | Generations | Steps | Reached | Broken promises |
|--:|---|---|--:|--:|--:|---|--:|
| 101 | directory | masked Llama | 61 | 40 | 11,112 | not counted | 0 |
| 102 | MinIO | tied Llama | 54 | 40 | 1,656 | not counted | 0 |
| 103 | ext4 | wide | 30 | 21 | 103 | 9,627 series of claims, at TP 2 and 4 | 0 |
| 104 | ext4 | a Llama with 98 MB of state | 37 | 24 | 664 | 2 shards copied ahead of an update | 0 |
| 105 | MinIO | heavy, at 115 MB | 30 | 22 | 1,112 | none | 0 |
| 106 | ext4 | heavy, at 460 MB | 46 | 30 | 293 | 69 | 0 |
| 107 | MinIO | masked Llama | 9 | 9 | 367 | 4 forgotten shards | 0 |

The first two heavy jobs were wrong guesses. A short pass is not enough for an update to overtake a save:
a host copies 16 shards at once, so it must have more than that.

| Planted bug | Found as |
|---|---|
| Nobody waits for claimed blocks | other digests than the reference's |
| An update doesn't wait for a save's copies | a checkpoint that fails `verify`, and hosts that end with code 4 |
| Shards aren't listed before a commit | a save without its shard |
| The API returns after Ctrl-C | that host's outcome |
| A file isn't synced | a damaged log after the disk's loss of power |

The last is a test of its own, in `test_faults.py`. It kills a job, and goes on with a copy of the ext4 image.
That shows a missing `fsync`, but not a drive that ignores one.

## The last runs

These ran the source of commit `6cc4b2f` unchanged, once each for 3 to 5 minutes, three at a time on 4 cores
each. The time-out was 4 s for the small jobs and 8 s for the large ones. The wait is the longest from the end
of a round's faults until every host had joined and a new step was saved.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Broken promises |
|--:|---|---|--:|--:|--:|--:|--:|
| 1 | tmpfs | GPT-2 | 90 | 54 | 8,468 | 3.9 | 0 |
| 2 | MinIO | masked Llama | 87 | 58 | 10,743 | 3.8 | 0 |
| 3 | ext4 | tied Llama | 94 | 55 | 11,926 | 2.9 | 0 |
| 111 | tmpfs | tied Llama | 85 | 58 | 11,377 | 2.4 | 0 |
| 112 | MinIO | GPT-2 | 60 | 47 | 3,916 | 3.3 | 0 |
| 113 | ext4 | masked Llama | 64 | 39 | 4,561 | 13.8 | 0 |
| 121 | tmpfs | wide | 67 | 38 | 1,900 | 3.4 | 0 |
| 122 | MinIO | wide | 99 | 67 | 1,645 | 7.6 | 0 |
| 123 | ext4 | wide | 69 | 37 | 1,935 | 8.0 | 0 |
| 131 | ext4 | heavy | 53 | 34 | 517 | 16.6 | 0 |
| 132 | MinIO | heavy | 35 | 23 | 203 | 32.7 | 0 |
| 133 | ext4 | heavy | 42 | 19 | 670 | 14.0 | 0 |
| 134 | MinIO | heavy | 37 | 28 | 602 | 38.4 | 0 |
| all | | | 882 | 557 | 58,463 | | 0 |

## After the change for more than eight hosts

Commit `df1046c` stops sending weights in step above 8 hosts, which no run above had reached. `--large crowd`
has 7 to 12 buckets of weights there, and after each round it goes to 8 hosts and then to 9 or 10. These ran the
source of `8b94751` side by side, once each for about 6 to 8 minutes, on 2 to 6 cores each. The time-outs were as above.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 201 | tmpfs | tied Llama | 148 | 98 | 19,232 | 4.3 | passed |
| 202 | MinIO | GPT-2 | 122 | 92 | 10,920 | 7.9 | passed |
| 203 | MinIO | wide | 91 | 62 | 1,880 | 10.8 | passed |
| 204 | tmpfs | wide | 112 | 62 | 1,510 | 4.8 | passed |
| 205 | tmpfs | heavy | 40 | 32 | 173 | gave up | **failed**, with 6 complaints |
| 206 | tmpfs | crowd | 152 | 88 | 4,712 | 2.9 | passed |
| 207 | MinIO | crowd | 121 | 93 | 4,890 | 6.4 | **failed**, with 1 complaint |
| all | | | 786 | 527 | 43,317 | | |

Every step of all seven had the reference's bits. The crowds crossed from 8 hosts or fewer to 9 to 11, and back,
51 times, and logged 4,383 steps above 8. With a bug planted for more than 8 hosts only (forward doesn't wait for
weights), seed 208 reported other digests.

The records trace both failures to the check, and a second reading of them agrees. In 205 the hosts ended as
protocol.md says for a full store, and `verify` found the run sound. In 207 the signal lost no step.

| Seed | Complaint | What the record shows | What the check lacked |
|--:|---|---|---|
| 205 | Hosts ended with code 75 for lack of space, with no fault on, and the run never ended. | Four rewinds had voided 16 checkpoints, which stay until the user deletes them. With 2 live ones they took 8.3 GB of the 8.6 GB disk, so the next didn't fit. | To delete voided checkpoints, as a user would |
| 207 | Generation 88 redid steps after a SIGTERM. | After a kill, generation 87 had steps 4,490 to 4,600 to redo. The signal came at 4,518, which was saved, and generation 88 began there. Its 82 steps to redo were left from the kill. | A calm that lasts until the redoing is over. This one took 4,494 as the last step, just before an entry that a store outage had held back took the log to 4,600. |

Commit `07ae8f9` mends both. The check deletes voided checkpoints after each round, and a calm lasts until a
save has reached the last step to redo. Each failed seed then ran once on that commit, on 6 cores, with the same
job and time-out. Where faults land differs between runs, so these don't repeat the failed runs' timing.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 205 | tmpfs | heavy | 100 | 65 | 490 | 16.3 | passed, with 5 rewinds and 19 folders deleted |
| 207 | MinIO | crowd | 121 | 93 | 4,750 | 7.2 | passed, with 2,134 steps logged above 8 hosts |

The mended check was then compared with the old one.

| Change | Verdict |
|---|---|
| The longer calm | As strict. It adds a condition within the same 120 s, and the rule against redone steps is unchanged. |
| Deleting voided checkpoints | Weaker. They had had to outlast the job, and now only one calm. A planted bug that deletes them a few generations later passed. The check now spares the oldest and the newest, and reports that bug. The others still have to last only until it deletes them. |
| Excusing the deleted folders | Weaker, as it took samebits' word for what was voided. `check.py` now works that out from the log. Both records above pass this too. |

The comparison also found a bug in samebits. `replay` could start from a voided checkpoint whose folder the user had
deleted, and then ended with code 4, "the state differs", on a sound run. No run of the check had shown it.
Commit `f465476` passes over such checkpoints.

A second reading of `--large crowd` found nothing that hides a broken promise, but three limits. Nothing requires
that more than 8 hosts have work, though every host had some in both earlier crowds. A crowd has no TP groups after
its opening. And a `rough` round adds a host only below 4, so a crowd's joins seldom overlap its faults.

Reading the check showed two more weak spots. A `forget` round passes if it finds no shard to delete, as it always
does on a disk. On MinIO, all 10 such rounds of the first seven runs found one. And a step's compute times pass if only one
working host has a time above zero. All but the limit on joins were [tightened later](#objects-weak-spots-and-the-send-window).

## The closing repeat

These ran `f4d91eb`, which has the fix to `replay` and the tightened check, side by side. Each ran once for about
4 minutes, on 4 cores. The time-out was 4 s for the small jobs and 8 s for the large ones.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 211 | tmpfs | GPT-2 | 97 | 66 | 11,664 | 3.4 | passed |
| 212 | MinIO | masked Llama | 107 | 74 | 10,938 | 6.3 | **failed**, with 1 complaint |
| 213 | ext4 | tied Llama | 91 | 58 | 10,633 | 2.4 | passed |
| 214 | MinIO | wide | 58 | 47 | 775 | 10.3 | passed |
| 215 | tmpfs | heavy | 45 | 25 | 586 | 16.3 | passed |
| all | | | 398 | 270 | 34,596 | | |

No run had a wrong bit, a lost step or a lost save. In 212, the folder of a save that was never committed outlasted
the job, which formats.md rules out. Generation 58 had begun that save when MinIO was paused and a rank was killed,
and the bucket still listed the folder 16 generations later. [The same faults](left-in-a-bucket.md) make MinIO list
a folder that holds no object, and 1,100 kills left no object there. So the check's rule was wrong. The record has only
the folders' names, so **it can't prove that this folder held no object**.

Commit `c7b61ad` excused a folder whose own listing is empty. That covers only some remains: those with data are listed
in the folder too, as a prefix. Seed 212 then passed once, with 123 faults, 87 generations and 15,909 steps. That run had
no such folder, and a seed doesn't fix the timing, so it says nothing about the first.

## Objects, weak spots and the send window

A repeat of the experiment, with 100 kills during a pause, left 13 listed folders and no object. Four of them listed a
shard's name, and would still have failed the check. Commit `bd01039` changes these rules.

| Rule | Now |
|---|---|
| Nothing is left | The check's own S3 client lists objects with no delimiter, and their names go in the record. Dot files, nested and empty objects, and one named like a folder all count. On a disk an empty folder does too. |
| Nothing kept is missing | Each kept checkpoint has its manifest and every shard that it names, but for planted damage. Any file used to do. |
| `forget` | On MinIO it must delete a shard of the newest save, and a new generation must follow. |
| Compute times | The hosts with a time make up whole replicas. In a generation's first two steps there are enough of those for even shares. Later the pacer may leave a host no leaves, and the log doesn't say so. |
| `crowd` | It opens on over 8 hosts at both TP 1 and TP 2. Each crossing must end with ranks on over 8 hosts, and over 8 must compute some step. |

Two bugs were planted in one run, of seed 294. A deletion that skips one shard was reported with the names of both
objects that it left. Reporting only the first host's compute time drew 120 complaints.

Counters in a copy of the source showed when frames waited in the send window. On unlimited links the window grows, and
no pause or cut held a frame. A larger model alone did little, and nor did 400 Mbit/s, as TP often left one replica,
which sends no weights. So `--large bulky` has 11 MB of weights, TP 1 and links of 100 Mbit/s. After each round it pauses a host,
cuts a link, and kills during a pause. Only disks have those links, so it is of little use on MinIO.

| Seed | Job | Waits that ended | Ranks that died waiting | Pauses that met a wait | Cuts | Kills |
|--:|---|--:|--:|--:|--:|--:|
| 291 | wide | 201 | 0 | 0 of 1 | 0 of 2 | 0 of 13 |
| 292 | crowd | 3,743 | 3 | 0 of 3 | 0 of 4 | 18 of 19, killed in groups |
| 299 | bulky | 728 | 23 | 6 of 6 | 2 of 3 | 3 of 3 |
| 300 | bulky | 292 | 21 | 7 of 12 | 4 of 6 | 4 of 8 |

A fault met a wait if one that began by 0.7 s after it lasted until 0.9 s after it, or if one that began from 2 s before
to 0.7 s after it never ended. Only the second counts for a kill. Seed 300 had the finer buckets of `02bf02d`, and the others
didn't. These four passed, as did the trials with seeds 293 and 295 to 298.

These then ran the source of `bd01039`, once each for 3 minutes, about five at a time on 16 cores. The time-out was 4 s
for the small jobs and 8 s for the large ones. Seed 308 keeps every 20th step, as `bulky` now does: at 1 s a step,
redoing 100 after a rewind could outlast a calm. No run had met that.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 301 | tmpfs | GPT-2 | 71 | 50 | 4,169 | 3.1 | passed |
| 302 | MinIO | masked Llama | 59 | 49 | 3,695 | 6.1 | passed |
| 303 | ext4 | tied Llama | 68 | 41 | 4,008 | 4.4 | passed |
| 304 | MinIO | wide | 41 | 36 | 866 | 5.9 | passed |
| 305 | ext4 | heavy | 40 | 18 | 454 | 10.5 | passed |
| 306 | MinIO | crowd | 67 | 47 | 1,081 | 17.1 | passed, with 415 steps logged above 8 hosts, 151 of them at TP 2 |
| 307 | tmpfs | bulky | 48 | 26 | 127 | 7.4 | passed |
| 308 | ext4 | bulky | 23 | 13 | 192 | 26.6 | passed |
| all | | | 417 | 280 | 14,592 | | |

None of the three buckets ended with a folder that had no object, so the new rule excused nothing.

## Fewer buckets and fewer receipts

Since `c1ee282`, buckets between hosts are cut finer only if a pass has the compute to pay for them. That left `crowd`
with 2 or 3, so it now has 20 MB of weights, and 6 to 11 buckets on 8 hosts or more. `bulky` still has 9 to 24. Only `wide`
gets the finer cut, where the micro-batch decides who owns a block. The small jobs and `heavy` have one dense bucket.
Nothing changes above 8 hosts any more, so a crowd's 9 are plain coverage of many hosts.

Two trials with counters in a copy of the source passed, and showed that frames still wait in the send window.

| Seed | Job | Waits that ended | Ranks that died waiting | Pauses that met a wait | Cuts | Kills |
|--:|---|--:|--:|--:|--:|--:|
| 309 | crowd | 2,846 | 12 | 1 of 3 | none made | 1 of 28 |
| 310 | bulky | 856 | 40 | 15 of 17 | 7 of 9 | 7 of 7 |

These ran the source of `8ac3a3d`, once each for 3 minutes, on 4 to 8 cores each. The time-out was 4 s for the small jobs
and 8 s for the large ones. Seeds 318 and 319 were added because 316 logged only one step on many hosts at TP 2.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 311 | tmpfs | masked Llama | 93 | 61 | 16,104 | 1.9 | passed |
| 312 | MinIO | tied Llama | 77 | 70 | 17,110 | 2.9 | passed |
| 313 | ext4 | GPT-2 | 83 | 48 | 16,707 | 2.9 | passed |
| 314 | MinIO | wide | 63 | 51 | 1,173 | 4.1 | passed |
| 315 | ext4 | heavy | 46 | 23 | 798 | 3.7 | passed |
| 316 | MinIO | crowd | 62 | 39 | 1,462 | 3.2 | passed, with 363 steps logged on 9 hosts or more |
| 317 | tmpfs | bulky | 87 | 46 | 430 | 5.4 | passed |
| 318 | tmpfs | crowd | 84 | 55 | 2,100 | 27.2 | passed, with 590 such steps, 281 of them at TP 2 |
| 319 | ext4 | crowd | 129 | 68 | 2,065 | 6.3 | **failed**, with 4 complaints |
| all | | | 724 | 461 | 57,949 | | |

In 319, four generations of 9 hosts logged no step, as the next round's fault came within 0.6 s of their start. The calm
had ended too soon: a join makes the old generation save, and that counted as a new step saved by all hosts. So it did in
170 of these runs' 299 calms. **The waits above, and in earlier sections, may therefore end before the last generation's first step.**

A calm now lasts until the newest generation has saved a step of its own, within the same 120 s. That is stricter, though
a round's first fault now seldom meets a generation that is starting. Each job then ran once more on the same source.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 319 | ext4 | crowd | 105 | 58 | 1,107 | 6.0 | passed |
| 321 | tmpfs | tied Llama | 67 | 44 | 9,384 | 2.6 | passed |
| 322 | MinIO | GPT-2 | 71 | 58 | 3,424 | 4.9 | **failed**, with 1 complaint |
| 323 | ext4 | masked Llama | 79 | 53 | 7,293 | 3.9 | passed |
| 324 | MinIO | wide | 45 | 33 | 817 | 19.6 | **failed**, with 1 complaint |
| 325 | ext4 | heavy | 50 | 26 | 473 | 8.0 | passed |
| 327 | tmpfs | bulky | 20 | 13 | 392 | 29.5 | passed |
| all | | | 437 | 285 | 22,890 | | |

None of the 16 runs had a wrong bit, a lost step or a lost save. The next section follows up the last two failures.

| Seed | Complaint | What the record shows | At fault |
|--:|---|---|---|
| 322 | No generation began after the loss of a shard of step 1,506. | That save wasn't committed, and generation 19 began 0.23 s after the loss and named the shard. But the old one had saved step 1,509 first, which ended the calm, and the round's last `status` was begun before the new entry. | The check, which reads `status` too early |
| 324 | A host died of SIGTERM, and didn't end with code 75. | It had stopped for Ctrl-C, with step 142 saved. SIGTERM came 1 ms before its last line was read. | samebits, it seems: the default handlers are put back before the command exits |

## The closing check, repeated

The record of 322 bears out that reading. The shard went at 73.38 s, and three hosts showed generation 19 by 73.62 s. The last
`status` of the round began at 73.53 s, and the next round at 73.75 s. The rule now asks that the log's next generation
names the lost shard as its cause, and that a host or `status` showed it before the next round. So the deadline is the same,
and another cause no longer passes. Three doctored records break it. The old record of 322 passes, as do the 14 losses in the
records of 312, 314, 316 and 324. A later save can still end the calm just before that generation, which would fail a sound run.

These ran the source of `5eae72e`, which mends 324, once each for 3 minutes, on 4 to 7 cores each. The time-out was 4 s
for the small jobs and 8 s for the large ones. They were a shell's background jobs, so Ctrl-C did nothing to a host until
samebits had set a handler.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 331 | tmpfs | GPT-2 | 75 | 51 | 8,318 | 2.9 | passed |
| 322 | MinIO | GPT-2 | 71 | 57 | 4,139 | 6.3 | passed |
| 333 | ext4 | tied Llama | 64 | 47 | 10,881 | 2.7 | passed |
| 324 | MinIO | wide | 46 | 38 | 1,083 | 10.2 | passed |
| 335 | ext4 | heavy | 48 | 36 | 666 | 9.4 | passed |
| 336 | MinIO | crowd | 72 | 54 | 961 | 7.8 | passed |
| 337 | tmpfs | bulky | 69 | 39 | 550 | 6.6 | passed |
| all | | | 445 | 322 | 26,598 | | |

### Faults that meet a starting generation

The longer calm only adds a condition, so it judges as strictly. But fewer faults now come between the line that shows a
generation and its first step. The new `ambush` round aims a kill, a long pause or SIGTERM there. `test_promises.py` plays
it twice. It isn't among the random rounds, so seeds keep their meaning. Seeds 341 (ext4) and 342 (MinIO) played it 20 times
each on the same source, and passed, with 82 faults and 13,171 steps.

| Runs | Generations | Met by a fault as they started |
|---|--:|--:|
| the nine with the shorter calm | 461 | 51 |
| the 14 with the longer calm | 607 | 17 |
| 341 and 342 | 93 | 35 |

### Signals at the start and the end

A seed doesn't repeat the timing of 324, so `5eae72e` was also tried directly: 192 times, with SIGTERM and Ctrl-C, `train` and
`join`, on a directory and MinIO. No process was left.

| The signal came | Trials | Result |
|---|--:|---|
| during the imports, up to 0.5 s after the start | 54 | Death by SIGTERM. Ctrl-C gave code 1, or a traceback in Python's own start. |
| later in the first second | 26 | Code 75 |
| once, during training | 16 | Code 75, with a checkpoint |
| every 0.2 to 100 ms until the exit | 40 | Code 75. In 29, the last line, which says what is saved, was missing. |
| up to 0.1 s after the last step | 40 | Code 0, or in 5 code 75 without the last line |
| each millisecond from the last line of a run that reached `--until` | 16 | Code 0 |

**That commit also made SIGTERM wait for a silent bucket.** With over 256 MiB of data, a host reads stored hashes before its job
starts, and Python runs no handler until that native call returns. With MinIO paused, `join` was still there 75 s after SIGTERM.
The commit before died at once. Ctrl-C waits in both. The check's jobs have too little data to meet this.
Commit `ff577d5` mends this for SIGTERM, as the next section shows.

## After the last fix to signals

Commit `ff577d5` leaves the default handlers in place until the job starts, and ignores both signals once it has ended.
These ran its source, once each for 3 minutes, on 4 to 7 cores each. The time-out was 4 s for the small jobs and 8 s for the
large ones. Ctrl-C had its default handler, and most of the signal trials below shared the cores with the first four.

| Seed | Store | Job | Faults | Generations | Steps | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 351 | tmpfs | tied Llama | 73 | 55 | 7,538 | 5.1 | passed |
| 352 | MinIO | GPT-2 | 77 | 51 | 5,850 | 4.3 | passed |
| 353 | ext4 | masked Llama | 90 | 54 | 12,929 | 3.2 | passed |
| 324 | MinIO | wide | 45 | 34 | 915 | 8.5 | passed |
| 355 | ext4 | heavy | 38 | 24 | 535 | 19.4 | passed |
| 356 | MinIO | crowd | 55 | 39 | 1,476 | 64.3 | passed |
| 357 | tmpfs | bulky | 50 | 31 | 888 | 8.9 | passed |
| all | | | 428 | 288 | 30,131 | | |

**The long wait in 356 is unexplained.** Five hosts started together with no fault on. Four joined in 3 s, and the fifth showed
nothing for 62 s and then joined, while the others trained. That fits one request that met the bucket client's read time-out of
60 s, but the record holds no requests. Ten processes then ran a host's opening probe of the store 3,054 times on MinIO, with no such stall.

The direct trials were repeated, again with both signals, `train` and `join`, a directory and MinIO. No process was left, and
every exit with code 0 or 75 had its last line.

| The signal came | Trials | Result |
|---|--:|---|
| before the job began, up to 0.5 s after the start | 53 | Death by SIGTERM in 27. Ctrl-C gave code 1 in 22, and a traceback in Python's own start in 4. |
| later in the first second | 27 | Code 75 |
| once, during training | 16 | Code 75, with a checkpoint |
| every 0.2 to 100 ms until the exit | 40 | Code 75, with a checkpoint |
| up to 0.1 s after the last step | 40 | Code 0 |
| each millisecond from the last line of a run that reached `--until` | 16 | Code 0. Another 16 waited for the wrong line and sent no signal. |
| with MinIO paused, and little data | 4 | Code 75 within 0.2 s |
| with MinIO paused, and 4 GiB of data: SIGTERM | 6 | Death by SIGTERM within 0.1 s |
| the same: Ctrl-C, once or every second for 8 s | 3 | **Still there** 8 s after the signals, and killed |

So SIGTERM no longer waits for a silent bucket. Ctrl-C still does while a host reads its stored hashes, even if pressed again,
as it did before either commit.

## Bad hosts, copies, strangers and live readers

`troubles.py` adds the faults that are one host's or one user's own. `replay`, `export`, `eval` and `fork` run all the
while, on a job that saves every third step and keeps three.

| Round | What happens | What must hold |
|---|---|---|
| `bad` | A host's ranks crash, raise, hang or misread shards, or it gets ESTALE or 403, or freezes again and again | `status` names it, and no other unless it hangs. No sound host ends, and no sound checkpoint is called damaged. |
| `copy` | The live run is copied, and someone runs `join` and then `train` on the copy | `join` is refused. The copy trains to the reference's bits, and both runs verify. |
| `strangers` | Joiners have another setting, or another rule for shards | Each is refused alone, with the field, and no step is redone. |
| `forgetful` | The job stops at `--until`, and goes on without `keep_every` | That checkpoint stays, and so does all that `keep_every` keeps. |

Two things in the older storm changed with the product. Hosts of one job must now agree on the layout, so it is drawn
when none is running, and a run meets fewer layouts than it did. A checkpoint that is retired as damaged must keep its files.

Every run, on a machine with a load of 30 to 150 on 32 cores. The time-out was 4 s, but 8 s for seeds 3, 410 and 412.

| Seed | Store | Rounds | Source | Faults | Generations | Steps | Result |
|--:|---|---|---|--:|--:|--:|---|
| 401 | tmpfs | troubles | `8f23de4` | 16 | 16 | 1,627 | passed |
| 402 | MinIO | troubles | `8f23de4` | 1 | 2 | 6,018 | **failed**: the host that was to hang never did |
| 4 | MinIO | the short test | `d956774` | | | | **failed**: a stranger trained |
| 3 | tmpfs | older | `d956774` | 20 | 17 | 1,981 | passed |
| 402 | MinIO | all six illnesses | `d55e37d` | 16 | 20 | 1,724 | passed |
| 403 | tmpfs | all six illnesses | `d55e37d` | 16 | 20 | 287 | passed |
| 404 | MinIO | troubles | `d55e37d` | 16 | 10 | 1,357 | passed |
| 405 | tmpfs | troubles | `6af4bec` | 38 | 37 | 4,524 | passed |
| 406 | MinIO | troubles | `6af4bec` | 30 | 29 | 1,802 | passed |
| 407 | ext4 | older | `6af4bec` | 45 | 34 | 795 | passed |
| 2, 3, 4 | both | the short tests | `6af4bec` | | | | passed |
| 408 | MinIO | older | `4b873a1` | 47 | 33 | 1,121 | passed |
| 409 | tmpfs | troubles | `4b873a1` | 47 | 41 | 4,114 | passed |
| 410 | tmpfs | older, wide | `4b873a1` | 31 | 21 | 329 | passed |
| 411 | MinIO | troubles | `8a22bdf` | 15 | 16 | 694 | passed |
| 412 | tmpfs | older, crowd | with the sweep's fix | 39 | 15 | 318 | passed |
| 413 | MinIO | troubles | with the sweep's fix | 12 | 11 | 250 | passed |
| 414 | tmpfs | `forgetful`, `copy` | `b7f91ac`, as a control | 7 | 10 | 269 | **failed**, as it should, with 9 complaints |

The first two failures were the check's own. On a bucket the job is handed to a new interpreter, which lacked the planted
illness. Now `sitecustomize` plants it in each. The short test's record wasn't kept, so for that run this cause is inferred.
In the control, kept checkpoints were deleted, `replay` reported a difference, and the copy ended every sound host with code 3.

Four bad hosts or strangers on MinIO stalled for about 60 s. The check's proxy didn't pass a reset on, which would
explain it. The nine since that was mended didn't stall.

**One fault was found in samebits,** from a restore test that failed once under load. A leader that sweeps just after its
folder has been restored goes by its own, newer log, and deletes the backup's checkpoints. That run's files were gone, but
a direct test gives the same loss every time. A sweep now first looks for the last entry that it knows. A restore between
that look and the deletion can still lose a checkpoint, so a job must still be stopped first.

## After the step was rebuilt

Sharded gradients, layers handed between hosts, work stealing and held shards change no bit, so a storm can pass without
having met them. Two new jobs store traces, and the check reads from those what was at work.

| Job | What it has | What the record must show |
|---|---|---|
| `recipes` | int8, bfloat16 gradients, Muon, a ramp, a mixture, skipped steps and layers' norms | Muon's messages, and blocks from another host's memory |
| `uneven` | 8 layers and few rows. After each round a host is slowed until layers move, and then a host is struck. | a generation whose last traced step had layers on another host |

`lr`, `tokens_seen` and the training metrics must now equal the reference's too. Every run is below, on a machine with a load of
up to 530 on 32 cores, with a time-out of 8 s. "Handed" counts the traced steps in which layers moved.

| Seed | Store | Job | Source | Faults | Generations | Steps | Handed | Result |
|--:|---|---|---|--:|--:|--:|--:|---|
| 501 | tmpfs | uneven | `005cf32` | 11 | 12 | 138 | 22 | passed |
| 502 | MinIO | recipes | `005cf32` | 28 | 26 | 753 | 0 | passed |
| 503 | tmpfs | recipes, troubles | `005cf32` | 26 | 27 | 1,707 | 0 | **failed**: the check couldn't read a skipped step's line. The record passes now. |
| 504 | MinIO | uneven | `8c3b3e6` | 16 | 14 | 322 | 44 | passed |
| 505 | tmpfs | uneven | `8c3b3e6` | 16 | 11 | 212 | 0 | **failed**: no layers moved |
| 506 | ext4 | bulky | `7b712d9` | 43 | 25 | 263 | | passed |
| 507 | MinIO | heavy | `7b712d9` | 29 | 19 | 176 | | passed |
| 508 | MinIO | uneven | `d2cf121` | 47 | 39 | 269 | 199 | passed; 23 generations ended in a handover |
| 2 to 5 | both | the short tests | `8c3b3e6` | | | | | passed |
| 2 to 5 | both | the same, on two busy cores | `d2cf121` | | | | | seed 2 **failed**: no checkpoint of step 600 |
| 2 to 5 | both | the same, on 14 busy cores | `d2cf121` | | | | | passed |

The source under 501 to 503 was updated to `5a56c81` while they ran. No run had a wrong bit or a lost step.

**One fault was found in samebits.** A bucket lost a shard of step 600, which `keep_every` keeps. Before the hosts halted, the same
generation committed step 620, and the next began there. So step 600 was never saved. Seed 322 had shown that order of
events, and only the check was changed then. A generation now commits no save after one that it has lost.

After that fix, on `a97ca6a` and beside the whole test suite, seeds 901 and 902 ran with `--troubles` on tmpfs and MinIO, and seed 902 with `--large recipes` on MinIO.
The first try of both commands ended in errors when the machine's disk filled up, for reasons outside the storms. With room, the same seeds passed: 130 faults and
9,078 steps. No layers were handed over in the traced steps.

**The storms had become weaker than they looked.** Since hosts must agree on the layout, the opening's TP 4 lasted until all had
gone. That is mostly one replica, which exchanges no gradients or weights: only 6 of 502's 26 generations had more, and 1 of 505's 11.
A storm now leaves that layout at once, draws another every fourth round, and fails if no step had several replicas on several hosts.

**The check of compute times was out of date.** It failed on `3a5a369`, where a host with ranks had no time. It wanted even shares in a
generation's first two steps, but hosts now remember their speeds, as the layout page says. It now wants them only in the first step of
new hosts, and where there is a trace, a host must have a time exactly if it ran a forward pass.

Three jobs stored by `b7f91ac` resumed in another layout, replayed, and had the digests of that release's reference.

Of the tests changed since `d956774`, three were tightened: `plan`'s step time (1% back to 0.0001%, and the link's time is
again tied to its bytes), the bytes of weight differences (0.8 of the whole to 0.4; they are 0.34), and the subtrees allowed to a
host beside a slow one (4 to the 3 that the search uses). The restore test now waits for deletions to end, so it doesn't cover the race above.

## A machine that computes wrongly, and held copies

`--wrong` gives one machine a lasting fault: each call of one kernel has a bit flipped, in the forward pass, the backward pass, the
reduction or the update. Hosts are then killed, paused or cut off, the leader half the time: among the wrong steps, as soon as the void is
shown, or while the leader is frozen and hasn't heard of the finding. In other rounds the machine vanishes, or has only one other host
beside it. It is readmitted three times while still faulty, and once more after its repair. `--scratch` holds shards on small ext4
images, which fill, fail or are read-only. `voids.py` works out from the entries alone what the log held after each.

| Promise | Check |
|---|---|
| No false alarm, and only the bad machine is named | each void, against the times when a fault was planted. This runs in every storm. |
| A barred host neither trains nor leads, and two hosts in doubt don't train | each generation, against the voids and readmissions |
| A void that names hosts leaves no wrong step, unless that machine was away for 1,000 | the log just after it, against the reference |
| Only a step that the machine touched may differ, and it must be voided | every line, callback and record. A reader that began after the void is not excused. |
| `status` and `fork` use nothing that was voided; the report never clears a first wrong step | each, against the log at its own head |
| Voided checkpoints are deleted, and the last cleared one is kept | the retirements, and the files at the end |
| Held copies leave nothing, and a disk that goes bad loses no step | each disk's names and free space after SIGKILL; the steps redone |

Every run that reached its check is below, on 16 shared cores with a load of 60 to 900. "Wrong" counts the logged records of
wrong steps, all of which were voided. The sources were those of main between `6dfd5c4` and `608297a`.

| Seed | Store | Storm | Faults | Generations | Voids | Wrong | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 601 | tmpfs | no planted fault | 43 | 26 | 0 | | passed |
| 603 | tmpfs | the same, uneven | 39 | 24 | 0 | | passed; 17 generations ended in a handover |
| 602, 801 | both | plain, and scratch | | | 0 | | **failed**: the source was changed under them, so imports failed |
| 702 | tmpfs | wrong | 7 | 8 | 0 | 0 | **failed**: the bad host had no rows, and never erred |
| 703 to 707 | both | wrong, with frequent checks | 124 | 114 | 12 | 17 | passed |
| 711 to 715 | both | wrong | 194 | 277 | 64 | 2,213 | passed |
| 721 | tmpfs | wrong, recipes | 42 | 51 | 9 | 43 | passed |
| 722 | ext4 | wrong | 73 | 107 | 20 | 140 | passed; it needed one rewind by the user, as below |
| 724 | MinIO | wrong | 39 | 70 | 19 | 296 | passed |
| 802, 803 | tmpfs | scratch | 99 | 73 | 0 | | passed |
| 731, 732 | both | wrong, on `608297a` | 73 | 104 | 24 | 1,560 | passed |
| 811 | tmpfs | scratch, on `608297a` | 31 | 27 | 0 | | passed |
| 611 to 613 | all three | plain, troubles and recipes, on `608297a` | 95 | 57 | 0 | | passed |

The first storms were too easy: with `cluster.spot_checks` at 0.01 or more, a tiny job mostly catches the fault before it logs a wrong step. They now
draw 0.001 to 0.01. In seed 722 a redone step differed while only two hosts had ranks, so the job ended with code 4 and asked for a replay,
as the guide says. The guide was also followed command by command: two hosts, code 4, a third host, the name, `readmit`, and a `diff` with the reference.

Three bugs were planted together, and one storm found each: a void that reaches back only to the finding, retention that drops the cleared
checkpoint, and a report that clears a step once any of its hosts has passed. A fourth, that a void's checkpoints aren't garbage at once,
was not found, since the next generation deletes them anyway.

**One limit was found.** A rank that gets no rows has no forward or backward calls, and passes a sweep without them. Of three hosts, one erred
in its own products in step 20 and had no rows from step 21: step 50 was then cleared. When its products were wrong in other ranks' pieces too, as a
bad core's would be, it was named at once. So the guide lists this, and the storm's faults in products also reach the redo.

| Changed test | Verdict |
|---|---|
| The simulator allowed any wrong digest once a fault was planted anywhere | Too loose. A rank of that generation must now have erred, or its checkpoint be wrong. A shown digest must be the logged one. |
| The memory estimate, from within 15% to never under and at most 25% over | Stricter below, looser above. One host is back at 15% (it is 3 to 4% over). Two hosts are 15 and 20% over, and keep 25%. |
| The restore test waits for retention, not for two folders | It had lost its bound. It now wants two to four. |
| The misreading host | Stale: copies had moved to disk, so it misread the manifest and not its shards. Mended. |
| A doctored void | It edited a rewind in a record that has none, and failed. Moved to one that has. |
| `plan`'s two more checkpoints, the wrong wall clock, held files, the shard exchange, kept memory, a giver's order | As strict, or stricter. |

## After the last changes to the link and the log

These ran `8aa6059` side by side on 16 shared cores, with a time-out of 6 s, or 8 s for `recipes`. None had a wrong bit or a lost step.

| Seed | Store | Storm | Faults | Generations | Steps | Voids | Wait, s | Result |
|--:|---|---|--:|--:|--:|--:|--:|---|
| 731 | tmpfs | wrong | 36 | 41 | 1,362 | 11 | 5.2 | passed |
| 932 | MinIO | wrong | 45 | 43 | 1,346 | 14 | 10.3 | **failed**, with 1 complaint |
| 811 | tmpfs | scratch | 63 | 49 | 1,739 | 0 | 7.1 | passed |
| 911 | MinIO | plain | 42 | 28 | 2,126 | 0 | 65.8 | passed |
| 911, again | MinIO | plain | 55 | 31 | 1,911 | 0 | 6.5 | passed |
| 612 | ext4 | troubles | 26 | 19 | 818 | 0 | 7.1 | passed |
| 913 | tmpfs | recipes | 22 | 21 | 443 | 0 | 9.1 | passed |

**One fault was found in samebits.** In 932 a void took all nine checkpoints while `verify` was reading. It looked for a newer one,
found none, and ended with code 2, "has no checkpoint yet", on a sound run. It now says that there was none to check, as it does before a first save.
After that fix all six storms ran again, at 605d077, with 0 broken promises.

The wait of 65.8 s is unexplained, since a record that passes isn't kept. A request that MinIO never answered would fit, as the client waits
60 s. The seed was run again to get a record, and didn't stall. No storm prunes, so only the simulator and `test_live_commands.py` cover that.

## Integer sums, the delay and amendments

A language model made this check and wrote this section. It had written none of the code under test, and then made the two fixes below.

| Promise | Source | Check |
|---|---|---|
| The five promises hold with integer sums and with a delay | README, step | two new jobs, `claimed` and `late`, in each kind of storm |
| An amended run has the bits of a fork | amend | The reference is never amended. It forks at each amendment's step, from a config with that change. |
| An amendment is written once or not at all, begins where it was asked to, and alters no committed step | amend, formats | each call against the entries |
| With no fault it loses no step, and its checkpoint is kept for good | amend | nothing is redone in those rounds; retention |
| A host may have any config that the run has had, or none | amend | new hosts draw one |
| Each row is computed once, whoever claims it | formats | the hosts' rows add up to the batch in force |
| Held-out losses use the true weights | step | they must now equal the reference's, and not only each other |
| A void sets aside what the user kept | silent-faults | each void, and the files at the end |

Random faults seldom meet a short moment. So `--steering` holds up the first rank that reaches one, and kills or pauses it or its host there: in step 1's first quanta, in a
pass that has claimed a leaf, in an update while the next step is under way, in an evaluation, and in a save. Amendments land in calms, among overlapping
faults, just before a host is lost in a save, and while no host is up.

These ran once each, one or two at a time, on 32 vCPUs that other work overloaded. The last five ran after both fixes.

| Storm | Job | Store | Seed | Faults | Generations | Steps | Broken promises |
|---|---|---|--:|--:|--:|--:|---|
| `--steering` | late | directory | 1 | 33 | 26 | 839 | 1, the check's own error |
| `--steering` | claimed | MinIO | 2 | 43 | 31 | 1,689 | 0 |
| `--wrong` | late | directory | 3 | 42 | 56 | 571 | 0 |
| `--steering` | late | MinIO | 11 | 89 | 54 | 1,826 | 262: the second finding, and 1 of the check's own |
| `--steering` | late | MinIO | 11 | 67 | 43 | 1,094 | 0 |
| `--steering` | claimed | directory | 12 | 81 | 61 | 1,719 | 0 |
| `--wrong` | late | directory | 13 | 50 | 58 | 480 | 0 |
| `--troubles` | late | MinIO | 14 | 20 | 14 | 1,836 | 0 |
| plain | tied Llama | directory | 15 | 72 | 49 | 4,222 | 0 |
| all | | | | 497 | 392 | 14,276 | |

Faults count the storm's own stops, rewinds and amendments too. 38 amendments took effect, and 35 strikes were aimed. No wrong bit outlasted a void, and no step or save was lost.

### What broke

| Finding | Cause | Now |
|---|---|---|
| With a very slow host that computes wrongly, a run ended with code 0 and 1,396 of 1,500 steps wrong, in one of two tries | Such a host claims a row now and then. After eight rounds without one, its turns at the spot checks counted as passed. | [Those turns are owed](spot-checks.md#what-a-sweep-proves). Six shorter tries ended equal to the reference. |
| After all hosts were lost, one with no config came back first. Held-out losses changed, and two hosts with the run's own config ended with code 2 | The job took that host's default settings | Each generation records its settings, and such a host takes the last ones |

The check was wrong twice. It took the next step's forward pass in a late step's trace for that step's own, and it didn't know the line of a skipped step with no targets.
The planted bad core followed one thread, and so missed passes that have a thread of their own.

### Single scenes

| Scene, with integer sums and a delay | Result |
|---|---|
| A core errs only in the product that rounds into the sums, or only in Muon's products, or from just before an amendment | It was named, and the run ended equal to the reference. |
| A core errs in `add` and `scatter_add` outside the passes | No step differed and nothing was found. Hosts add integer sums in NumPy and in the coder, which no spot check covers. |
| Releases 0.1.0 and 0.2.0 try `train`, `join`, `reference`, `rewind` and `prune` on a late run, and on an amended one | All 20 are refused, and no file changes. |
| Rewinds across amendments, a damaged checkpoint at one, and a withdrawal from step 0 | The same bits, or those of the new config. `prune` refuses an amendment's checkpoint. |
| Amendments to too many hosts, to data that is then moved away, and to a rate that diverges | The job waits or ends with the cause, and trains on once that is mended. |
| One request is never answered: a delete, a listing, a head, the lease, a manifest's write or read, or an amended spec's read | With a time-out of 4 s, steps paused for at most 4.3 s, and none was redone. |
| The same for `amend`'s own write | The job didn't pause, but the command took 61 s. |
| Nobody reads one host's output for 30 s | Steps went on. |

Ten runs of releases 0.1.0 and 0.2.0 were killed near step 68 of 200. They had three models, every precision that each release has, three optimizers, LoRA, a ramp and a mixture among them.
Each resumed with its config and without one, in other layouts, to the bits of its own release's reference. Each then replayed, and took an amendment.

### The soak

`python -m benchmarks.long_soak` took a tiny late job through 100,000 steps on 16 hosts of one rank, in a directory. It ran commit `7d38043`, from before both fixes, on the same overloaded machine.

| | |
|---|--:|
| preemptions: hosts killed, leaders killed, hosts sent SIGTERM, leaders sent SIGTERM | 56, 37, 28, 19 |
| amendments, of which five came with a preemption | 10 |
| generations, and log entries | 271, and 14,758 |
| time, and the share of it that was kept | 43 min, 93.3% |
| steps equal to the reference's line of forks | all 100,000, and all 3,382 redone |
| replayed, eight stretches at a time | all 100,000, in 6.5 min |
| `status`, `log --last 20` and `log` afterwards, from a local disk, twice each | 0.5 to 0.7 s, 0.5 to 0.7 s, 4.1 to 4.3 s |

### Tests that changed with this work

| Change | Verdict |
|---|---|
| A void's kept checkpoints stay, in `test_voids.py` and in this check | The test is as strict. The check believed the log's list of what was set aside, and now works it out. |
| An upload that outlasts a time-out may be sent twice | Weaker, as the new deadlines are meant to be. It is bounded at two, and four new cases pin the requests. |
| The spy on a bucket's reads | As strict. |
| Amendments in the simulator | Runs with none are judged as before. Three planted bugs were found: a spec one step early, one step late, and the old length. A fourth, a plan with no end at the amendment, was not found: it changed no bit and lost no step. 1,000 new seeds pass. |
| Frozen tests, without editions | No frozen file changed, and release 0.2.0 gives all 213 hashes of the new one. Two specs were no longer compared with anything, and now have that release's hashes. |
| Balancing by whole rows, in place of pipelines | As strict. What went tested only the handing over of layers. |
| A plan with one slow host within 1.5 times the even one, not 1.1 | Looser than needed. Its compute must now be exactly 4/3, and its step less. |

## The check of 0.3.0

A language model that had written none of the source made this check. Every storm ran the source of `33c4b6f`, "List the frozen runs of 0.3.0", up to four at a time on 32 vCPUs
with a load of up to about 100. The time-out was 6 s for small jobs and 8 s for large ones. The first two ran before the guard on moved rows was tightened.

| Storm | Store | Seed | Minutes | Faults | Generations | Steps | Result |
|---|---|--:|--:|--:|--:|--:|---|
| `--steering --large late` | directory | 2501 | 5 | 124 | 83 | 3,313 | **failed**: the first error below |
| `--large uneven` | directory | 2502 | 5 | 66 | 40 | 813 | passed |
| plain, masked Llama | directory | 2510 | 2 | 51 | 26 | 1,622 | passed |
| plain, tied Llama | bucket | 2511 | 2 | 42 | 28 | 1,180 | passed |
| plain, GPT-2 | ext4 | 2512 | 2 | 45 | 21 | 2,685 | passed |
| `--steering --large late` | bucket | 2520 | 5 |  |  |  | **failed**, with no record: the second error |
| the same, after that was mended | bucket | 2520 | 5 | 107 | 74 | 3,201 | **failed**: the third error |
| `--wrong` | directory | 2530 | 5 | 105 | 109 | 1,920 | passed, with 28 voids |
| `--large uneven` | bucket | 2540 | 5 | 49 | 28 | 1,392 | passed |
| `--large recipes` | bucket | 2550 | 5 | 62 | 46 | 1,990 | passed |
| `--troubles` | ext4 | 2560 | 5 | 77 | 52 | 4,076 | passed |
| `--large claimed` | ext4 | 2570 | 5 | 87 | 47 | 2,134 | passed |
| `--large late` | directory | 2580 | 5 | 78 | 44 | 2,439 | passed |
| `--steering --large claimed` | directory | 2590 | 4 | 87 | 53 | 2,381 | passed |
| `--wrong --large late` | bucket | 2600 | 4 | 58 | 85 | 1,091 | passed, with 28 voids |
| `--large heavy` | ext4 | 2610 | 4 | 59 | 30 | 203 | passed |
| `--steering --large late`, after all three | bucket | 2620 | 3 | 64 | 56 | 2,890 | passed |
| all | | | | 1,161 | 822 | 33,330 | |

No record has a wrong bit that outlasted a void, a lost step or a lost save. The longest calm took 36 s, in which the others trained and a host sat out its quarantine.
All three failures were errors of the steering storm. Each was mended in the storm, and no check was relaxed, so the two records still fail, with one complaint each.

| The storm | What samebits did |
|---|---|
| asked to skip step 2,881 in an amendment from step 102,581 | It refused. Its advice, to rewind, doesn't fit a step that is still to come. |
| read the log of a MinIO that it had stopped, on the thread that was to wake it | It gave up after 30 s. |
| gave a host the config of an amendment, and withdrew that before it began | It refused that host alone, with code 2: the run never had that config. |

A second model read these changes, and agreed that samebits was right each time and that no check is weaker. The storm now tries two things less, though: a host that starts during an outage of the store
always has the first config, and no host holds the config of an amendment that is then withdrawn.

**The guard on moved rows was too loose.** It also counted a generation whose rows had gone back to even shares. Its last step must now have a host above its even share.
That leaves 10 of seed 2502's 26 generations, and seed 2540 has 5.

**Old runs.** `test_upgrade.py` stopped the old releases' hosts gently, and replayed nothing. It now also kills a run of each between saves, resumes it and replays it.
Apart from that, three runs of `b7f91ac` and five of `103bcc2` were killed between steps 61 and 75 of 200, with step 50 saved. They had four models, fp32, bf16 and int8.
Each resumed with its config and without one, in two other layouts, to the digests, losses and norms of its own release's reference. Each then passed `verify`, `replay` and `replay --plain`.

## 2027-01-08: stages, experts, hybrids, backups, rechecks and increments

A language model that had written none of the source made this check. Up to five storms ran at a time on 7 shared vCPUs, on a machine with a load of 65 to 145, with a time-out of 8 s.
**No storm lost a confirmed step or save, or ended with a step that differs from the reference.** One documented promise is broken: finding 1.

| New promise | How the record is checked |
|---|---|
| Stages change no bit, with or without the delay, on unequal hosts and through resizes | `--large staged`: every step against the reference, and each stage's rows add up to the batch |
| So do routed experts, the delta rule and the convolution | `--large experts`, and `--large hybrid`, an imported Qwen3-Next |
| A backup of a live run is the run at one moment, verifies, and resumes even if a later one was cut off | `--backups`: backups all the while, some killed; copies are trained and compared |
| A copy with an older log, or none, goes on to the same bits with all amendments, after `recover` if it is asked for | the same storm, across an amendment, a rewind or faults |
| No step or fork is built on a barred host's wrong step, and a recheck commits nothing | `--wrong` |
| Readers call a run unproven only between evidence and the next committed step | `--wrong` |
| A bucket's outage ends no host and redoes no step | the round `blackout`, of 32 to 56 s |
| An increment, or a survivor's state, resumes to the same bits, also after damage, rewinds, voids and amendments | `--sums` on those storms |

### While the source was changing

| Storm | Store | Seed | Commit | Faults | Generations | Steps | Result |
|---|---|--:|---|--:|--:|--:|---|
| `--wrong` | directory | 9101 | `d0e81e0` | 35 | 53 | 1,769 | failed: kit 1, 2 |
| plain | bucket | 9102 | `d0e81e0` | 34 | 21 | 1,212 | passed |
| `--troubles` | ext4 | 9103 | `d0e81e0` | 14 | 13 | 3,236 | passed |
| `staged` | directory | 9201 | `a7c80fc` | 10 | 6 | 2,085 | failed: kit 3, 4 |
| `--backups` | directory | 9202 | `d0e81e0` | 36 | 19 | 3,852 | passed |
| `--steering experts`, sums | directory | 9203 | `a7c80fc` | 54 | 25 | 283 | failed: kit 3 |
| `--backups staged`, sums | bucket | 9204 | `a7c80fc` | 57 | 19 | 3,291 | failed: kit 3, 5 |
| `--wrong staged`, sums | directory | 9301 | `49f14a0` | 33 | 41 | 730 | failed: kit 3 |
| `hybrid` | directory | 9302 | `49f14a0` | 51 | 32 | 507 | failed: kit 3 |
| `late`, sums, two outages | bucket | 9401 | `b49aa7c` | 14 | 10 | 519 | passed |
| `--troubles staged`, sums | ext4 | 9402 | `b49aa7c` | 14 | 12 | 2,361 | passed |
| `--steering late`, sums | directory | 9501 | `a270565` | 24 | 24 | 300 | passed |
| `--wrong claimed`, sums | directory | 9502 | `a270565` | 41 | 70 | 1,219 | failed: kit 6, and finding 2 |
| plain | directory | 9503 | `a270565` | 26 | 17 | 1,611 | passed |
| `--backups experts`, sums | bucket | 9504 | `99d8533` | 44 | 14 | 1,856 | failed: kit 7 |
| `--wrong late`, sums, and a backup trained after each void | directory | 9601 | `99d8533` | 26 | 32 | 794 | passed |
| `--scratch late`, sums | directory | 9602 | `99d8533` | 67 | 44 | 710 | passed |

That is 17 storms, 580 faults, 452 generations and 26,335 steps. 41 voids took back 779 wrong steps.

### On the final source

`0465fda` and `e0d32d6` have the same `src/`. These storms played fixed lists of rounds. One more, seed 9712, was killed after a minute to free its cores, and has no record.

| Storm | Store | Seed | Commit | Faults | Generations | Steps | Result |
|---|---|--:|---|--:|--:|--:|---|
| `--steering staged`, sums | directory | 9701 | `0465fda` | 4 | 5 | 878 | failed: kit 8 |
| the same, with the trap mended | directory | 9701 | `e0d32d6` | 25 | 24 | 728 | passed |
| `--wrong late`, sums | directory | 9702 | `0465fda` | 17 | 21 | 339 | passed |
| `hybrid`, sums | directory | 9703 | `0465fda` | 21 | 16 | 99 | passed |
| plain, with an outage | bucket | 9704 | `0465fda` | 12 | 10 | 588 | passed |
| `--backups experts`, sums | directory | 9705 | `0465fda` | 38 | 12 | 1,842 | passed |
| `--wrong staged`, sums | directory | 9706 | `0465fda` | 20 | 37 | 367 | passed |
| `--backups` | bucket | 9707 | `e0d32d6` | 34 | 9 | 3,685 | **failed: finding 1** |
| `late`, sums | ext4 | 9708 | `e0d32d6` | 24 | 20 | 64 | passed |
| `--troubles claimed`, sums | bucket | 9709 | `e0d32d6` | 3 | 4 | 506 | **failed: kit 9** |
| `--wrong` | ext4 | 9710 | `e0d32d6` | 18 | 33 | 1,241 | passed |
| `staged`, sums, with an outage | bucket | 9711 | `e0d32d6` | 16 | 12 | 357 | passed |

That is 12 storms, 232 faults, 203 generations and 10,694 steps. 20 voids took back 597 wrong steps.

### Findings

1. **A killed `backup` can leave a copy that doesn't resume.** backups.md says that the earlier backup still resumes. `_copy_log` copies a folder's entries in threads, so the kill left entries 1411, 1412 and 1414 missing
   below later ones, and `train` on the copy ended with code 3. `recover` skipped them and the copy trained on to the reference's bits, and the next `backup` of the original succeeded. It was one of the 5 backups that the `--backups` storms restored.
   Copying the entries in order should close it. The CI storm with backups can meet it too.
2. **An increment with a wrong update costs sound hosts a quarantine.** A bad host spoiled an update and died. Every host then reached the same other digest, and the job spent 8 generations leaving sound hosts out
   before it called the increment damaged. It then voided exactly the wrong steps.
3. `train` on a restored backup first dials the original's live hosts, and says of each that it "did not accept the run's secret", with advice about firewalls. It joined none of them.
4. A new run of the small Qwen3-Next took 101 s, and 178 s of CPU, for three steps on busy cores. The cause wasn't traced; PyTorch's threads in the import's check are the guess. Later storms had `OMP_NUM_THREADS=1`.

### Where the kit was wrong

Each was judged from its record and the documents. The records that failed only by 1, 2, 3, 5 or 6 were checked again with the mended check, not run again, and passed. Another reader accepted the changes 1, 2, 3 and 5; 6 and 7 have had no such review.

| Kit | What it demanded or did | Now |
|--:|---|---|
| 1 | A generation starts at its entry's checkpoint | A recheck starts before its steps, and may commit none |
| 2 | Readers never give code 2 | They may, as above |
| 3 | All hosts' rows add up to the batch | Each stage's do |
| 4 | A second `train` of two hosts asked for three stages, and was rightly refused | It leaves that key out |
| 5 | The last cleared checkpoint is kept | The last cleared full one is |
| 6 | Only planted damage is called damage | So may an increment be that holds a step which differs from the reference |
| 7 | Its user ran `recover` only if a start asked | Also if `verify` misses a checkpoint of a mixed copy, as the guide says |
| 8 | Its trap for an evaluation was in code that stages don't run, so it waited in vain while the job trained | The trap is in code that both run |
| 9 | A join makes a host that misreads the store read it | With sums a join reads nothing from the store, so the host never erred and was never named. The round now starts cold: see below. |

One more storm was thrown away, as its own config had the delay without Muon, which was refused.

Not checked: uploads in turns, which need over 128 hosts; when joiners are made to wait; a change of release under a job; an outage's limit of 15 minutes; stages that are chosen for lack of memory; failed self-tests;
that a fault costs no finished step, since these steps are so short that increments are batched; a misreading host with sums; and the tensors of an export.

### The misreading host, with a cold start

With sums, that round now kills all hosts, and starts the bad one together with two sound ones. Seed 9709 was played once, with two such rounds and a time-out of 8 s. Each named the bad host, and no other.

It broke another promise, though: a `fork` of the live run was refused, as its new place held "part of another fork". The log suggests that it had begun to copy an increment, which the parent then retired for
the full save of the same step. The two are copied in other pieces, under the same names. `tests/audit/test_live_fork.py` gave the same refusal, and an increment's copies now have numbers of their own. The storm was not played again.

## 2027-01-08, later: kept leaves and weights, feeds, frozen weights and intents

A language model that had written none of the source made this check, with one or two shared vCPUs for each storm.
**No storm lost a confirmed step or save, or ended with a step that differs from the reference.** One found a job that couldn't start.

| New promise | How the record is checked |
|---|---|
| Kept leaves, weights and state, passes during a load, and halts in mid-step change no bit | `--with long_steps` makes backward passes sleep, and saves each step. Every step is compared with the reference. |
| No leaf is kept through a void, rewind, amendment, dispute, failed self-test or cold start, for a redo, or with a feed | each record's `kept_rows`, against the entries before it |
| Joins and notices redo nothing, and a leaver goes during a held-out pass | the rounds `trickle` and `leave_in_an_evaluation` |
| A shorter wait for a silent host is safe | `--with default_timeout`, since a given time-out turns it off |
| Frozen weights are stored once. `verify` names a damaged file, and training rebuilds it and loses no save. | `--large lora`, which damages one after each round |
| A fed step has rows that the function returned for it, from that step's weights, and since any rewind | `--feed`: rewards never repeat, and each call writes down its rows' hash |
| A redo has the same rows, no committed step is asked for, and a replay needs no function | the same storm. A replay of the whole run stands in for the reference. |
| A rewind that was cut short is finished by the next start, outlasts a restored log, and is unproven until then | the round `cut_rewind`, also between the halves of a mixed copy |
| A failed self-test bars its machine, and no wrong step stays | `--wrong` has that moment |
| Hosts of a new release wait, and then take over, and the old ones end with code 2 | `--upgrade-from`, with release 0.4.0 |
| Uploads in turns, and zones, break none of the other promises | `--with upload_turns` allows one upload at a time; `--with zones` |

| Storm | Store | Seed | Commit | Faults | Generations | Steps | Result |
|---|---|--:|---|--:|--:|--:|---|
| `--wrong late --no-sums` | directory | 10001 | `042e5d3` | 41 | 75 | 1,837 | passed |
| `lora --sums long_steps upload_turns zones` | directory | 10002 | `e8a5283` | 36 | 30 | 105 | passed |
| `--feed` | directory | 10003 | `e8a5283` | 0 | 12 | 0 | **failed: the finding** |
| `--feed` | directory | 10003 | `fdad6c6` | 20 | 13 | 334 | passed |
| `--wrong late --sums long_steps` | directory | 10004 | `3f28d49` | 22 | 30 | 72 | failed: kit 1 |
| `--upgrade-from claimed --sums` | directory | 10005 | `3f28d49` | 0 | 0 | 1 | failed: kit 2 |
| `--wrong claimed --sums long_steps` | directory | 10008 | `f7e11d2` | 22 | 27 | 82 | failed: kit 1 |
| `--feed` | directory | 10010 | `1b6f7d8` | 21 | 12 | 371 | passed |
| `--upgrade-from claimed` | directory | 10011 | `1b6f7d8` | 23 | 17 | 378 | failed: kit 2 |
| `--feed --sums long_steps` | directory | 10013 | `f98b1e6` | 33 | 36 | 135 | passed |
| `--backups lora --sums` | bucket | 10014 | `f98b1e6` | 36 | 12 | 833 | failed: kit 1, 3 |
| `--steering experts --sums long_steps zones` | directory | 10016 | `a79f137` | 18 | 18 | 48 | passed |
| `--troubles lora --sums` | directory | 10018 | `a79f137` | 23 | 14 | 210 | passed |
| `late --sums long_steps upload_turns` | directory | 10020 | `00227d4` | 25 | 28 | 155 | passed |
| `--backups late --sums` | directory | 10021 | `00227d4` | 39 | 10 | 160 | failed: kit 3 |
| `claimed --sums very_long_steps default_timeout` | directory | 10022 | `00227d4` | 25 | 20 | 215 | passed, but kit 4 |
| `--wrong staged --sums long_steps zones` | directory | 10023 | `00227d4` | 26 | 42 | 46 | passed |
| `--feed --sums` | bucket | 10024 | `00227d4` | 25 | 16 | 79 | passed |
| `--upgrade-from late` | directory | 10025 | `00227d4` | 24 | 14 | 371 | failed: kit 3 |
| `claimed --sums very_long_steps default_timeout` | directory | 10026 | `291ec62` | 23 | 18 | 29 | passed |
| `--steering late --sums very_long_steps default_timeout` | directory | 10027 | `00227d4` | 3 | 4 | 434 | failed: kit 4 |
| `spot --sums very_long_steps default_timeout` | directory | 10028 | `f64d603` | 3 | 3 | 33 | failed: kit 5 |
| `--steering spot --sums long_steps default_timeout` | directory | 10029 | `f64d603` | 28 | 34 | 61 | passed |
| `spot --sums very_long_steps default_timeout` | directory | 10030 | `f64d603` | 25 | 23 | 25 | passed |
| `spot --sums very_long_steps default_timeout short_notice` | directory | 10031 | `8de6560` | 19 | 21 | 347 | failed: kit 4 |
| `spot --sums very_long_steps default_timeout short_notice` | directory | 10032 | `291da63` | 11 | 14 | 19 | passed |
| `--wrong spot --sums long_steps default_timeout` | directory | 10034 | `f64d603` | 20 | 31 | 18 | passed |
| `--backups late --sums` | directory | 10035 | `291da63` | 19 | 10 | 408 | passed |
| `spot --sums very_long_steps default_timeout short_notice` | directory | 10038 | `8de6560` | 20 | 22 | 1,025 | failed: kit 4 |
| `--upgrade-from claimed` | directory | 10041 | `fdad6c6` | 22 | 13 | 423 | passed |
| `--scratch lora --sums` | directory | 10042 | `fdad6c6` | 33 | 17 | 160 | passed |
| `--wrong spot --sums long_steps default_timeout short_notice` | bucket | 10043 | `fdad6c6` | 16 | 31 | 18 | passed |
| `late --sums long_steps default_timeout` | bucket | 10044 | `fdad6c6` | 22 | 21 | 136 | passed |
| `recipes` | ext4 | 10045 | `3af63e5` | 19 | 12 | 349 | failed: kit 6 |

That is 34 storms, 742 faults, 700 generations and 8,917 steps. Three more ended in exceptions of the kit, and left no record. Voids took back 393 wrong steps, and 11 frozen files were rebuilt.

| Mechanism | How often it was reached |
|---|---|
| Finished leaves were kept | 80 steps, with 403 rows. At least 20 generations that kept any began for a join or a notice. |
| Weights were kept | 216 of 381 loads |
| Passes ran during a load | 112 of those 381 |
| A survivor kept its stage | 131 of 150 times, with rechecks, which move them on purpose |

**The finding.** A feed with integer sums couldn't take step 1 if that had one leaf, as the first quanta were measured on the next step's rows too. `644bd6f` fixed it, and the same seed then passed.

| Kit | What it got wrong |
|--:|---|
| 1 | It looked for a step's passes only in that step's trace. |
| 2 | It gave release 0.4.0 a newer key, expected `run.json` of it, and knew only one wording of its refusal. |
| 3 | The rewind wasn't killed: a directory and a bucket write an entry by different calls. A guard now says so. |
| 4 | A condition that is only a setting was planted as code. That failed in silence and left out the long steps. A guard now says so. |
| 5 | Its misfit had the job's own number of layers. |
| 6 | `recipes` demands that a held copy is sent, which now takes a lost step. Play `--round lose_steps` with that job. |

Not checked:

- A job whose hosts all share the suspected machine. Only the simulator and the authors' tests have that.
- A leader that is killed just between a void's intent and its entry, unless by chance.
- A feed with a wrong host, with a backup, or with only hosts that lack the function. The digests of a feed's rewound steps aren't compared with anything.
- That a stage stays in one zone, and when a survivor may change its stage. A leaf that is kept only in part shows in no record, so only its bits are checked.
- `status`'s time kept. In two records its seconds added up to the run's age within 3%; their division wasn't judged.
- Tight memory, and over 128 real hosts.

## Tests that had been loosened

Each earlier form in `tests/cluster/test_protocol.py` was put back and run.

| Change | Verdict |
|---|---|
| A fresh start at 1 ms of latency, not 10 ms | It hid the dropped call above. Both now run. |
| "Undisturbed" counted redone steps | Only one test needed that. It now waits out the redoing, and new steps are required everywhere. |
| The crash streak had no upper bound | The old bound was wrong: a retry can be the first to log the last good step, which restarts the streak. The count from there is now exact. |
| A cut between two of 4 hosts, not 8 | Needless. Restored. |
| Calm behind a firewall for 4 time-outs, not 10 | Needless. Restored. |

The tests that changed with the fast paths were read too, and bugs planted where one looked weaker.

| Change | Verdict |
|---|---|
| The API client caught `KeyboardInterrupt` | It accepted a raise or a return for either signal. The check now tells them apart. |
| Flips before a snapshot, now that it is copied in parts | A check after the first copy, not the last, passed. A new test fails it. |
| Members that share memory compare plans, not collectives | The test made up its labels, so a constant one passed. It now runs real programs. |
| Huge pages | It skipped when they were never asked for. A control now decides the skip. |
| The pacer ignores one late step, not three | Weaker, as the new pacer is meant to be. |
| Activations, norms and rotary get only float32 inputs | Narrower, as the kernels are. They refuse bfloat16. |
| The short cut on older kernels, sent bytes, JSON in two audit tests, gates, the `nn` harness | As strict, or stricter. |

## Gaps in the fault tests

Exit codes 3, 4 and 5, and a 30 s pause at the default time-out, had been shown only in the simulator
or inside one worker, and no test killed a rank in the middle of its update. All now run on real hosts.
Thirteen more planted bugs, such as a snapshot of live memory, retention by name and no death signal,
each failed the test meant for it.

## What the check leaves out

| Area | Not checked here |
|---|---|
| The reference | That it follows the documented order. It is samebits' own, and only digests are compared. |
| Scale | More than 11 hosts or 4 ranks a host, over 2 threads a rank, other CPUs, and users' own models |
| Manifests | Their content is left to `verify`. No mixed set of shards is planted. |
| Refusals | Another release, or other held-out data. A refusal is seen on each host, not on each rank. |
| Faults | MinIO's own loss of power, a forgotten log entry, too little memory for a save's copies, cuts together with MinIO, a slow store, several bad hosts at once, that a quarantine doubles, a damaged log entry, and exit codes 1, 3 and 5 of a host |
| Wrong results | Rare faults, two bad machines at once, and TensorBoard's curves after a void |
| Timing | "At once", and when saves are due. Only progress within 120 s is required, and not that a slow host gets less work. |
| Commands | `generate`, `prune`, `diff`, the report's page, `rewind --skip-damaged`, and the secret. Of `export` and `eval`, only the exit code is judged. |
| Retention | That retired files go before the job's end, and a leader that dies after the last save |
| The send window | Its size and fairness, links with delay or loss, and slow links together with MinIO or many hosts |

**Afterwards.** Finding 1 is fixed: `backup` copies log entries one at a time. Its test had run the threads' work in order, and now runs it in reverse, which failed before the fix.
No storm was repeated after that fix, or after the one that keeps all hosts of a doubted machine from training alone, other than those in the tests.
