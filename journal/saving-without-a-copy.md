# Saving without a copy of the state

**Decision:** a checkpoint is written from the live blocks, a shard at a time. Only shards that are
still unwritten when the next update comes are copied ahead.

## The problem

A rank first copied all of its blocks, and wrote the copy in the background. That is harmless at the
target, where a rank has 23 MB. On one machine it doubled the largest thing in memory, and one step
of the 1B model took 3 to 4.5 s longer than the rest. Timing the call confirmed the cause: 3.3 s to
copy 13 GB into untouched memory. The interval rule then spaces saves 200 stalls apart, so that
model would have been saved every 11 minutes.

## Options

| Option | Result |
|---|---|
| Keep the copy's memory between saves | Not built. It shortens every stall but the first, and holds the memory for good |
| Fork, and let the kernel copy on write | Not built. An update writes every page, float32 weights are in shared memory, and a rank has threads |
| Write straight from the live blocks | Not built. A retry reads them again, so an update would have to wait for a store that hangs |
| **Copy each shard just before it is written** | A host has 16 shards in flight, 256 MiB. An update waits for no store |

Blocks are constant from one update to the next, which is nearly a whole step. A store that takes
the checkpoint in that time costs no stall and no more memory. A slower one leaves shards for the
update to copy. If the host has less than twice their size free, the update waits for the writer
instead. So the planner reserves only the shards in flight, and a slow store can't cause a kill.

The check for corrupted weights must follow the copy, so it runs after the last shard's, on
whichever thread made it. If it fails, that shard is never written.

## Results

Probes in bf16 on 16 cores of a shared Zen 4 machine, single runs at TP 1:

| | Before | After |
|---|--:|--:|
| 1B: the steps before, with and after a save, s | 10.4, 13.7, 9.7 | 10.4, 10.9, 9.6 |
| M: all ranks' memory, GiB | 12.5 | 11.3 |

On an idle Zen 3 machine, M with 2,048 tokens a step and a save every second step lost 41 ms a step
(32-48) between steps before, and 6 ms (6-9) after. Its steps varied by more than that between runs.

`benchmarks.large` with 256-token sequences saved the 22.6 GiB of the 2B model in 10.0 s beside
training, 89% of the disk's rate, where the old way had reached 68%. It loaded at 110%. Those steps
took 5 s, half as long as the save, so shards were copied ahead: memory peaked at 46.2 GiB, against an
estimate of 37.3 that leaves them out.

## Direct I/O wins this time

It [lost before](shards.md#the-page-cache) because it needed a copy of its own. Now the shard's copy is
aligned and holds the header too. 2 GiB from 16 threads on two cores, two runs each:

| Way | GiB/s | Processor seconds |
|---|--:|--:|
| From the live blocks, through the page cache | 1.5, 2.2 | 1.99, 0.80 |
| From a copy, through the page cache | 2.0, 2.1 | 1.25, 1.00 |
| From a copy, direct | 2.8, 2.8 | 0.35, 0.35 |

## What went wrong

The first version let a process's eight writers copy and hash side by side. `benchmarks/storage.py`
fell to 59% of the disk's rate. The likely cause is that a copy holds the interpreter's lock, while a
hash gives it up at every block and must then wait for it. With one writer at a time copying and
hashing, the rate was 100%.

## Shards that wait on the disk

On 16 real hosts of 31 GiB, a full save of the 2B job took 60 to 75 s, and its steps 16. The layout left no room for a copy, so each save stalled training for 45 to 50 s.

| Option | |
|---|---|
| The planner reserves the whole copy | Not built. It is 2 GiB of 31 here and 6 for the 9B model, paid for in every step by recomputation or more stages. |
| Copy into a mapping of a file | Not built. A disk that stalls would hold the interpreter's lock, and one that fails would kill the rank. |
| **A thread writes the last shards to a temporary file** | It races the writer, which begins with the first. So a full or stalled disk is no worse than none. |

With a bucket it begins at once, since a disk may need the whole step. With a directory it begins at the next update, since that may be the same disk.
