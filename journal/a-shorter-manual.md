# A shorter manual, and merges that saved nothing

## The problem

The docs had 91,000 words, and a review asked for about 50,000. It also estimated that one finder of a run's inputs would save 700 lines, one path for inference 400, and one table of weights' names 650.

## The docs

| Option | Verdict |
|---|---|
| Shorten each sentence | No. The pages are already terse, and lose their nouns first. |
| Drop the rare cases | No. Most rows of the guides' tables are a limit or an action that still holds, and has no other place. |
| Cut what narrates a mechanism, repeats another page or compares old releases | Chosen. It took about 5,300 words out of 53,600 in the pages that it was tried on. |

So that first pass missed the target, and [a second](#the-second-pass) met it. I had guessed that a third of the guides was narration, and it was about a tenth. The manual is long because the product has many rules, and it will halve only when they do.
The old benchmarks went to [their page here](earlier-benchmarks.md#what-left-the-page-for-070). The mechanisms that left the guides are [below](#mechanisms-that-left-the-guides).

## The second pass

The docs then had 88,400 words by `wc -w`, and now have about 50,000, of which the canonical order has 13,700. The first pass had asked of each row whether it was true, and nearly all were.
This one asked whether the reader must know it before samebits tells them. Commit 7784cb36 has the long pages.

| What left the manual | Where it stands now |
|---|---|
| Lists of the cases that are refused | in each refusal's message, which names the cause and the fix |
| Tables of a command's options | in `--help` |
| Each key of the log's entries, and each entry's effect on the state | in `store/log/entries.py`, `store/log/rules.py` and `trust/`, of which the page was a second copy |
| The protocol's counts and waits, and how caches, juries and quarantines work | in the docstrings and constants of `cluster/protocol/`, and in this journal's file for each |
| Why leaving out padding changes no bit | in `graph/padding.py` |
| Each seed's loss, and side measurements | in [the earlier benchmarks](earlier-benchmarks.md#what-left-the-page-when-the-manual-was-halved) |
| Three guides' whole programs | in `examples/`, where the tests still run them |

What samebits can't detect, what it does silently, the stored bytes and the upgrade steps stayed. The cost is that a reader of the log's format needs two source files, and that
the checks in `tests/promises/` hold the protocol to some details that the manual no longer promises. I compared the cut sections with the modules' docstrings, and not sentence by sentence with their code.

## The third pass

The fleet's step brought the docs back to 55,300 words by `wc -w`. This pass took out about 3,200, and the release's last additions brought the docs to 52,500, so it missed 50,000. About 2,600 of the 3,200 only moved.

| What left the manual | Where it stands now |
|---|---|
| The cost model's formulas, the fleet's rules for memory, disks and slow hosts, the protocol's counts, and the table of folders | in a `README.md` beside the code, since only those who change that code need them |
| Figures that had no command beside them | in [the earlier benchmarks](earlier-benchmarks.md#figures-that-left-the-guides) |
| Three more tables and lists of options | in `--help` |
| Second and third statements of one fact, as of what integer sums cost | on one page, with links from the others |

Of the rest, 14,100 words are the canonical order and 5,900 the formats and the benchmarks. To reach the goal, the guides' tested programs or their limits would have had to go, and I judged both worth their words.

## The merges

Behaviour was to stay as it is. Under that rule, the estimates don't hold:

| Merge | What was there | Done | Lines saved |
|---|---|---|--:|
| One finder of inputs | [`DataFinder`](finding-inputs.md) already serves hosts, `replay`, `stored_job` and `amend`. Most of the other lines check what a user brought, each with its own refusal. | One function words the refusal of a moved input. | -1 |
| One path for inference | A loaded model is already a subclass of the runner that every call opens. The decoded and the padded score serve different models. | `score` takes whole rows through the loop of `evaluate` and `predict`, and a rank makes its forward programs in one place. | 1 |
| One table of weights' names | The rules that find a tensor under other names decide which weights a run starts from. A table would make a wrapped model state its prefix. | Nothing. | 0 |

A search for dead code found none worth a commit. `vulture` named only public names, hooks of other libraries and fields of stored records.
A script that looked for unimported modules and names, attributes that nobody reads and options that nobody passes found one unused argument, and one option that no caller sets.
Of the 40 largest pairs of alike places, those that were read are signatures and imports. To save lines here, a refusal or a convenience has to go.

## Mechanisms that left the guides

These are as of 0.7.0, in the words that they had.

### The layout

Muon's update needs whole matrices. Each has a **home** host, and the costliest go first to the host with the least so far for its
cores. Owners keep the momentum, and send their rows of the update to the home and back in bfloat16. There all ranks take
tiles of the products from one list. Homes don't move with a host's speed, so a slow host delays the update. The update's time doesn't shrink with the

Survivors move, or the cuts do, only if the job no longer fits, or if faster steps would repay the move before the next change. samebits expects that after the mean length of
the recent generations. It takes a move to load a stage's weights and state at `layout.link_gbit`, or else at 2.4 Gbit/s.

Each rank has one send queue for all peers, with a limit on unacknowledged bytes. So a later message never delays an earlier one,
and the link's queue doesn't overflow. The limit is 512 KiB, plus what the rank's part of the link carries in two round trips and 25 ms.
A model has about 48 buckets at most, or 12 with integer sums, and fewer if a micro-batch has too little compute to pay for their messages.
With many hosts, all but the first and last few are up to three times as large, so that a message still has about 256K values.

Between machines, the gradients' exponents are Huffman coded. That changes no bit, and saves about 34% of bfloat16 gradients and 17% of
float32 ones, for 1.5 ns of a core a value. Hosts that all have one IP address send them as they are.

Small kernels and the optimizer's update stay with their rank. With more than two ranks for each core, the operating system evens them
out, and ranks don't steal. Sharing cores is slower than one rank for each core: 1.1 to 1.35 times, with 16 ranks on 4 cores in one TP group.

Even one leaf, or a host's part of the update, can hold up a step. So for a host whose ranks have under half the median speed, the leader adds up those waits, less the time that its rows save.
In a slow TP group across hosts, it counts how much later each host is than its partners. Any other host's wait counts if it is over a quarter of the step.
For a link that is four times slower than the others', the waits beyond that quarter count. Hosts are compared within their pipeline stage. Among under three hosts, a link is compared with other stages' links, and with the time that one host would take for the step.
Once that passes 15 s, not counting its worst step, the host is [left out](../docs/reference/protocol.md#when-one-host-is-bad) for at least 20 steps, and twice as long each time.

Rank 0 decides how many rows each host gets. It takes each host's median time for a leaf over the last 7 steps, and the link's speed from the send queues. It
estimates a step with one, two and three subtrees a host, and adopts the best assignment that fits in memory if it promises a step that is 3% shorter.
The first change comes after one long step, or after some seconds of short ones. Hosts remember their speeds, so after a restart the first step is already balanced.

### Starts, stops and crowded machines

Set `--min-hosts` for a large job, or the first host up starts alone, and the job resizes as the
others arrive. With that many up, the job waits until no more have come for 1 to 5 s (longer if they came far apart), and for
15 s at most. `samebits train --hosts H` starts H hosts on one machine, with the same code.

- If a step hangs, the ranks save the one before it, and the host leaves after 12 s or 80% of `cluster.notice`. In the first step after a start or a change of hosts, it waits for all of that notice, or without one for the watchdog. A rank can't save if the hang begins in an update or within a short held-out pass, or while a native call holds Python's lock. Ctrl-C gives up once the ranks have got nothing done for about ten times a usual step, and at least 4 s.
- The last line names the saved step, or says that the host couldn't read the log.
- While a command is still loading its code and hashing its data, there is nothing to save. SIGTERM then kills it, and Ctrl-C ends it with code 1.

Where more than four threads share each core, ranks lower their priority so that the agents' heartbeats get through.
That has a limit: if other programs leave a job of 1,024 ranks about half a core, it
[may take no step and lose its leader](starvation.md). On a machine that crowded, raise `cluster.timeout`.

### MinIO and gateways

MinIO confirms an object before it would outlast a loss of power. On several drives, samebits therefore clears each new object's tags,
which makes MinIO sync that object's drives. It learns that there are several from `/minio/health/cluster`, and assumes so if a proxy hides that page.
An object that can't be read counts as damaged only while that page says that every erasure set has its drives.

A MinIO with several pools can let two writers create one object, and is refused. Each start tells that from how MinIO lists uploads. If the keys may not list them, or a proxy hides the health page,
it tries 40 races of small uploads, which can miss a pool that gets almost no new objects. Stop your jobs before you add a pool.

A gateway's own page is retried like an outage. A reply counts only if it is what was asked for:

| Request | Its reply must |
|---|---|
| a listing | be a listing of that folder, and say on each page whether it is the last |
| a read of a token file, or of a run's file that has a content type, as other tools give their copies, or an ETag unlike S3's and Azure's | have the ETag and size that a listing shows |
| an upload | have the data's MD5, or the ETag of the stored object |
| a deletion | account for each file |

### What `recover` does

That isn't needed if you restore only the log. Each amendment, void, rewind, failed self-test and step with two results is noted beside the checkpoints before it is logged,
or in the run's own folder if their disk is full or broken. If a crash came between the note and the entry, the next start or `recover` finishes the work. Until then those steps are unproven, and `backup` gives code 75.

Each checkpoint holds a description of the run at that save: its specs, amendments, voids and barred hosts. `recover` chooses the newest whole checkpoint that nothing has voided, and gives the run that description.

| The log | What `recover` does |
|---|---|
| ends before the newest checkpoint | It goes on from that checkpoint. The steps in between stay missing from `samebits log`. |
| lacks an amendment, or its withdrawal | It takes that up, even if no whole checkpoint has followed it. Until then `verify`, `backup` and `rewind` give code 3 too. |
| lacks a void | It repeats the void, and leaves its host out again, even if you had readmitted that host. Until then, commands that read a checkpoint of those steps give code 3 too. |
| lacks the evidence that a host failed a self-test, or a step had two results | It logs that again. The job then rechecks the steps in doubt before it trains. |
| lacks a rewind | It goes back to a checkpoint that the rewind kept, or on to one that was saved after it. |
| has two histories, since a trained copy was copied over the run | It skips the entry where they meet, and goes on from the newest checkpoint. It is cleaner to restore one of the two into an empty folder. |
| is missing | It begins a new log. |

It also skips damaged log entries, restores lost files of `specs/` and `sources/` and checkpoints' `run.json`, and reads every kept checkpoint. It gives up a `run.json` that it can't rebuild, since no load needs it. It sets aside those with a missing or damaged file,
and takes them back if you run it again once they are whole. So run it if `verify` names checkpoints that a backup lacks.

### Replays

Without `--from` and `--to`, it replays all of the run's own steps. A replay vouches only for the steps that it
computed: it takes the checkpoint before them from the run. A step whose log entry was lost is computed but not
counted; the next step's digest covers it, or its checkpoint's.

If that checkpoint is damaged, the replay says so and starts from an earlier one, or from the start, through any amendments and into a fork's parent.
The state at an amendment or a fork then passes through a folder in `TMPDIR`. If no whole state leads to the steps, the exit code is 3.

- The first host records the run's head, and all replay the run as it was then, even if it has grown.
- The hosts [spot-check](../docs/guides/silent-faults.md) each other. So that a bad one doesn't accuse the run, a stretch that differs is computed
  again on each half of every machine's cores, and the difference is reported only if the two halves agree on it.
- A scratch store serves one replay. Once that is done, the same line repeats its result and computes nothing.

| Command | If its checkpoint is deleted while it reads |
|---|---|
| `eval`, `generate`, `export`, `fork` | It starts again with the newest checkpoint, and reports that step. With `--step` it fails instead. |
| `replay` | It starts from an earlier checkpoint, or from the start. |
| `verify`, `report --checkpoints`, `diff` | It goes on to the next checkpoint. |

### A feed's faults and stored rows

- **No call counts after a stop signal**, since the signal may have killed a reward's checker. The job saves the steps that it has finished.
  A call that is under way gets a `BaseException`. That may leave a checker's answer unread, so its process is refused any further training with a feed.
  A first Ctrl-C lets the call end, unless it takes ten times the longest so far, and at least 4 s. In `train_reference` it always lets the call end.

| If | Then |
|---|---|
| no host has the function, since none ran the script or the last has left | the job redoes the committed steps, and ends with code 75. `train` and `reference` refuse at once, unless `--until` is a committed step |
| it raises, or returns rows that don't fit | the job never calls it again in that process, and if it raised, no other feed either. Hosts with a script of their own try it. Once three or all of them have failed at one step, the job ends with the traceback or the mismatch. Mend the function and run the script again, or restart the notebook's kernel |
| it takes longer than `cluster.watchdog`, 600 s by default | the ranks are restarted, and ask another host's script, or this one once the call has returned. After three tries the job ends. Raise that setting |
| it takes three times as long | the call gets a `BaseException`, and counts as failed. Python can't interrupt compiled code or a job outside the main thread, and `train` then returns only when the call does |
| a callback of its host takes longer than `cluster.watchdog` | the job saves, and asks another host's script. Without one it waits, and `status` shows the stall. A stop signal still saves |
| the ranks have waited three times as long for a callback | the callback gets a `BaseException`, and the job saves and ends. If Python can't interrupt it, the watchdog ends the job |

| Command | In a run with a feed |
|---|---|
| `replay`, `rows`, `inspect` | read the stored rows of committed steps. They don't check that your function made those |
| `verify` | checks the rows of every committed step |
| `rewind` | voids rows with their steps, so the function is called again. Use it after mending a reward |
| [a void](../docs/guides/silent-faults.md) | voids rows with their steps too, which drops all rows that were sampled from wrong weights. Spot checks don't cover the sampling itself |
| `amend` | works, but not for the data or `layout.stages` |
| `fork` | may go from ordinary data to a feed, or back. The parent keeps its own rows |
| `backup` | copies the rows before the log |
| `recover` | needs no rows. It keeps only the records whose rows led to its checkpoint. It gives up the lost rows of saved steps, which no replay can then redo. `verify` passes again, with a note, but not with a `--head` from before |
| `prune` | deletes no rows. They take 4 bytes for each number, and 1 for each boolean. A later generation deletes those that a fault left unused |
| `export`, `eval`, held-out losses | work as with other data. Held-out rows must be ordinary data |
