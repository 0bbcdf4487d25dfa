# One whole host of the 9B job within its memory

## The problem

A host of 31 GiB may use 29. Only the ranks had been measured, at 25.7 GiB, with no shards, no traffic and no limit (fleet-leaves.md).
The planner's figure for everything else was worked out, and the next run pays nine core-hours for each minute in which it finds an error.

## The benchmark

`python -m benchmarks.one_host benchmarks/targets/llama-9b.toml --hosts 64 --lose 32` forks a fleet host's real ranks and host process into a control group with a limit.
A scripted leader takes it through two steps. It is the host that owns most after the loss. 63 stand-ins have real links, and all send their frames at the same moment:
1.6 bytes a value in step 1, and 0.6 later. They share one code for each size of part, and drop the pages of what they receive, so they fit beside the host on a machine of 31 GiB.

The peak is all that the group is charged for but files' pages, sampled every 30 ms. What it leaves out:

- The launcher, the real agent and the store's client, for which the planner counts about 0.25 GiB. The store drops what it is given.
- A chain of more than one increment, rows with padding, and spot checks beyond those that a host's first two steps bring.
- A slow disk. This one is fast, and so is its host's cache.

All runs here had eight ranks on six shared Ice Lake vCPUs, often beside tests, so their seconds say little. Each is one run.

## What it showed

| Peak GiB, Llama shape, 64 hosts and then 32: all; the host process | Before, under a limit of 37 | After, under 28.97 |
|---|--:|--:|
| the start, fetching and serving weights | 25.8; 1.0 | 25.5; 0.6 |
| 63 hosts send at once | **30.9; 5.3** | 26.6; 1.1 |
| the leaf's backward pass | 26.5; 1.1 | 26.5; 1.0 |
| Muon and the increment | 26.6; 1.2 | 26.8; 1.4 |
| acquiring as many shards again, half from donors and half from the store | 27.3; 1.9, and not finished | 26.7; 1.4 |
| the second leaf | | 26.9; 1.3 |
| Muon and the increment, on twice the shards | | **27.0**; 1.6 |
| a full save | | 26.5; 1.2 |
| the most on the disk | 15.0 | 14.8 |

The first run's rebuild never ended because of a fault in the benchmark's store. Before, the totals were files, whose pages those peaks leave out, and it had 6 GiB or more to cache them in.

Qwen3.5-9B took the same course with one leaf, under the same limit, and with 8 of its 32 blocks run forward twice. It peaked at **26.8 GiB** in the second update, and at 13.7 GiB of disk.
Its plan was 28.97, so 8% over. Its own shards began as zeros, since the benchmark has no published weights.

Among 24 hosts, a Llama host went only through step 1, and computed no leaf. It peaked at 25.8 GiB, and its host process at 2.6. The ranks' own arenas, which a leaf touches, are 1.5 more. No run began with 32 hosts.

### On a real host

It had 8 Zen 4 vCPUs, 31 GiB and 24 GB of disk. Each model had one run at 391bc2de, with `--hosts 64 --lose 32`. A third, among 24 hosts, was ended early for another measurement.

| | Llama shape | Qwen3.5-9B |
|---|--:|--:|
| the peak, GiB; its limit | **27.05**; 29.28 | **27.12**; 29.14 |
| when | the second update | the second leaf |
| the most on the disk, GiB | 10.5 | 13.7 |
| the two leaves, s | 307, 313 | 305, 306 |
| the update and increment of 143M values, s; of 281M | 22; 31 | 19; 32 |
| acquiring 138M values, s | 21 | 18 |
| a full save to a store that drops it, s | 40 | 41 |

The Llama's steps had 56 rows. The benchmark now leaves out a config's ramp.

## Totals can't be files

An owner's arrays went to files once its budget was full, in the order of their making. States are made first, so the totals were the files.
But every frame writes all of a total. The kernel lets a fifth of the cache be dirty, and here that is about one large total. With 128 leaves, a host might write 70 GB a step (worked out, and not run).

| For two open steps, on 32 hosts | GiB | Cost |
|---|--:|---|
| plain totals in memory | 2.1 | a quarter to three eighths of the blocks run forward twice, or 6 to 9% of a leaf (worked out) |
| the later step's frames wait at their senders | 1.05 | Not built. Passes wait for frames that no owner has, which is safe only because owners take both steps'. |
| idle totals are coded, and two are plain | 1.0 | Not built. Frames come for all shards in turn, so most adds would code a whole total anyway. |
| **totals stay coded** | 0.6, and 0.86 planned | 2.6 to 3.4 ns a value for an add, in place of 0.6; 3.5 to 4.8 for step 1's frames, in place of 0.85 |

A host adds as many values as it computes, so that is 18 to 25 core-seconds for each leaf of 2,000. On the 2B model's short leaves it would be a tenth, so totals are plain wherever the budget holds them, and states give way first.
Each run of 128K values has a place of its own in one mapping, with room for its longest code. Codes grow with every frame, which would have scattered the allocator's heaps.
At first each add decoded into new pages, which took nine times as long as adding the frame.

## Frames wait for room

The windows were all the senders'. So 63 of them could each put 94 MB into one owner, and all hosts of a fleet do reach the same matrix at about the same time.

| Option | Why not, or why |
|---|---|
| The owner stops reading | Pings and urgent requests share the link, so the sender would call it stalled. |
| It drops the frame and answers `Later` | The bytes cross the link again. |
| **The header goes first, and the owner says when it has room** | One more round trip for a payload over 512 KB. Other links are busy meanwhile. |

An owner admits 96 MB and one frame. A sender that goes silent in its turn loses its share after a second. One that waits hears that the queue moves, or its own window would open, and it would read frame after frame from its disk.
The round trip's cost was not timed by itself.

## The rest was read from the code

These changed together, so none has a measured gain of its own. Sizes are for the largest shard, of 59M values.

| Before | Now |
|---|---|
| A hand-over was one payload in the heir's memory: 0.94 GB, and twice that during a save. | The heir fetches 8 MB at a time into the state's own array. |
| An increment's codes and files were all made before the first upload: 130 to 270 MB a shard, on every core. | One file at a time. |
| A difference needed both versions' weights, 235 MB, and 30 MB or more on each thread that applied it. | Runs of 1M values. |
| Eight rebuilds could each hold two increments. | Two large ones at once. |
| Whole weights for a joiner, and a donor's coded totals, were outside every budget. | They are the owner's arrays, and so files if memory is short. |

Four real hosts in groups of 1.35 GiB, with coded totals and states in files, trained 70M parameters through a notice and a kill. All seven digests were those of one host in lockstep.

## The planner

For the run above it now counts 28.7 GiB. That is 6% over the measured peak, or 5% with the launcher and the agent, which that lacked. About half of the gap is the host process's:
the planner adds a rebuild's scratch, first steps' totals and a full intake, which didn't all come together. I took out only what can't occur or hardly can: a manifest in each compute rank, and the weights' window beside Muon.

| Blocks that run forward twice, on hosts that offer 30.5 GiB | 64 hosts | 48 | 32 | 24 |
|---|--:|--:|--:|--:|
| the Llama shape, of 36 | 0 | 0 | 7 | 11 |
| Qwen3.5-9B, of 32 | 6 | 8 | 12 | 16 |

A shape has room for the totals of half of the fleet at its start, and keeps that for life. Past that the disk ends first: states take 9 GB on 32 hosts and 12 on 24, and half as much again during a slow save.

## The start of the job

A host with `benchmarks/targets/llama-9b.toml` was waiting for its 63 others after about 6 s. The rest was read, or run in parts.

- **No process holds a model, and no lockstep is needed.** Each owner draws its own shards, in 6 to 24 s. Each host then fetches 17.8 GB, which takes a minute at 0.3 GB/s.
- **A full save has 147 GB** in 9,317 files, since a state has 16 bytes a value. Increments have about 10 GB, and the first two twice that.
- **Steps 1 and 2 are each computed twice,** since a first try only measures. [real-9b-fleet.md](real-9b-fleet.md) has the start's critical path, and the store's bytes.
- **The leader is not the limit.** With 64 hosts, a turn of its table takes 10 ms, and 18 for Qwen3.5. A table has 67 KB, and a manifest 1.3 MB. It first spends 7 s on a shape, or 18.
- **Qwen3.5's import took 100 s** here, on a host that has PyTorch and the published folder.

## The leaf against its roofline

`perf` sampled the ranks from the last third of one forward pass to the middle of the next: 1,980 core-seconds. Whole leaves took 2,040 to 2,330. These cores peaked at 564 GOP/s in int8, and at 141 GFLOP/s in float32.

| | Share | Work | Rate |
|---|--:|--:|--:|
| int8 tiles | 64% | 412 TOP, and 103 recomputed | 410 GOP/s, or 72% of the peak |
| packing and driving those products | 7% | | |
| attention forward | 12% | 20 TFLOP | 86 GFLOP/s |
| attention backward | 11% | 40 TOP | 180 GOP/s |
| coding, summing and copying terms | 1.5% | | |
| all else | 4% | | |

The leaf's 471 TOP would take 835 core-seconds at the int8 peak, so it runs at about 40% of that. Recomputation is 14% of it, and is memory's price. No attention was computed again, so its spool kept up.
What is left is in the kernels: attention takes 23% of the time for 13% of the operations. I changed nothing there.

## A rebuild through many increments

A rebuild wrote a whole new state for each step that it went forward. On the real host all that an update writes reaches the disk, at about 150 MB/s.
`experiments/rebuild_9b.py` takes 143M values, with two of the largest matrices, through ten increments without Newton-Schulz. Its limit of 4.3 GiB stands for what the ranks leave. Each run ended with the owner's hashes.

| Old and new in turn, on six crowded cores | Before | After |
|---|--:|--:|
| GB written to files | 25.8, 25.8 | 2.3, 2.3 |
| seconds | 50, 43 | 22, 35 |
| the peak of memory, GiB | 0.58 | 2.32 |

This machine's large cache spared its disk nine tenths of the old bytes, so the seconds flatter the old way. The real disk would have needed about 170 s for them. The whole update, with Newton-Schulz, took that host 9 s a step.

- **In place.** A state on the way has no other reader, so the next is written over it. By itself that saves only room, since each step dirties the same pages again.
- **In idle memory.** That one array is borrowed beyond the budget, if 1.5 GiB stay available. To plan for it would have taken 0.9 GiB from activations for good, or about 4% of every leaf (worked out). The planner is 2.2 GiB over the real peak, so the room is usually there.

## Shards that don't fit

A shape was only checked for the fleet that it began in. Below about 20 hosts, states outgrew the disk and went to memory. `cluster.min_hosts` didn't quite guard that either: after a wait, the survivors took all shards before the newcomers had joined.
A shape now has a capacity, which is its owner's memory and disk over two states and coded totals. No move takes a host past it.

| If some shard fits nowhere | Why not, or why |
|---|---|
| Raise `min_hosts` by itself | One small host would set it for all. |
| Leave that shard without an owner | Every sender, deadline and report would need a case for it. |
| Begin again at once, with new shapes | All hosts read the chain, which takes the 9B job ten minutes. |
| **The table stands still for a watchdog's time, and only then do all begin again** | Joiners end the wait, and no process is lost. |

## Weights in an owner's place

A host copied a shard's weights for each asker, up to 118 MB. It now holds 128 MB and one answer, and tells further askers to come later. I first had askers share a copy. But a torn copy would then spoil several fetches in a row, and they ask for different shards anyway.

## What remains

- The capacity counts every value alike. A slow save's [third state](fleet-store.md#a-third-state) holds steps back if it doesn't fit.
- No whole host has gone through a long chain beside a leaf.
