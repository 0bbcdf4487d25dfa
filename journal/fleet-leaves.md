# Streaming a leaf, and fitting 9B on one host

Times are from four cores of a shared Xeon with AMX, where equal runs differ by a fifth or more. The whole leaves were `benchmarks/one_leaf.py`'s, which `benchmarks.one_host` has replaced. No bit changed.

## The problem

In the fleet's step every host computes every leaf. A host of 32 GiB may use 29. The 9B model's working copy takes 16.6, and lockstep's accumulator would take 33.6 more.
So each term must leave as backward finishes it. Even then the review counted 28.7 GiB for the Llama shape and 30.9 for Qwen3.5-9B, with blocks' inputs on a disk that the job could not do without.

## 1. From ranks to frames

Each rank rounds a term into scratch, codes it a million values at a time, and writes the codes into a ring of 8 MiB in shared memory. A thread of the host process gathers the ranks' pieces into frames.

| Option | Why not, or why |
|---|---|
| A socket from each rank | Not built. Its buffer holds about one piece, so a rank would wait whenever the reader isn't running. |
| The host process reads one shard after another | Not built. An output layer's shards lie in one rank each, so the others' rings would fill, and the ranks would take turns. |
| The host process codes | Not built. It needs shared room for whole terms, and one thread would do all ranks' coding. |
| **Pieces in any order, and a frame once its rows are all in** | A piece has a checksum from its rank. The frame's is taken before those are checked, so no moment is uncovered. |

| On one core, for codes of 0.36 bytes a value | ns a value |
|---|--:|
| the plain sum that owners check | 0.20 |
| the coder | 0.71 |
| both, with Python and two copies of the code | 0.95 to 1.03 |
| through the ring; each of three hashes | 0.04; 0.007 |

The plain sum reads each value once and does nothing else, so 0.2 ns is the floor. The coder is bound by its instructions, and all that we added around the two is about a tenth.
A leaf takes 20 ns a value with 2,048 tokens, and 115 with 8,192, so streaming is 5% of one and 1% of the other.

| Four layers of the 2B model, TP 4, seconds a leaf | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| into lockstep's accumulator, which is coded later and once a step | 2.09 | 2.33 | 2.33 |
| streamed and coded, the mean of four leaves | 2.37 | 2.40 | 2.68 |

That is 3 to 15%, where the parts add up to 6%. The machine's noise is as large as the gap, and we didn't resolve it. The host process took 1.4% of the CPU time.

**Every frame is coded.** We meant to skip those of a try that only measures, and saturated ones. But a step that isn't finite has no second try, and its record reads those very sums.
Zeros cost a byte for 256 values, so the exception would have bought little.

**Abandoning a leaf.** An exception would leave a TP group's barriers out of step, since ranks reach a call at different moments. A vote at each use would be one more barrier.
Instead a rank checks one shared word before each call, and from then on makes only its barrier calls. Another rank can't read what was left out without first passing a barrier, and so seeing the word.

## 2. Memory

We asked the allocator what was alive at the peak. Our guess was blocks' inputs, and those are 4.4 GiB. But the ranks' own arenas held 2.0 GiB (Llama) or 3.9 GiB (Qwen) of something else:
the output layer's weights, packed twice for their products with each chunk of tokens.

| Activations at TP 8 and 8,192 tokens, GiB by the allocator | Llama shape | Qwen3.5-9B | Cost |
|---|--:|--:|---|
| all blocks recomputed, and lean logits | 8.67 | 10.43 | |
| without those panels | 7.90 | 8.26 | 4, 18 and 5 core-seconds in three pairs of runs, of a leaf's 1,030 |
| and the first quarter of the blocks run forward twice | | 7.39 | a quarter of a forward pass, not timed |

Dropping the panels gains less than their size, because a block's backward pass is then the peak. Lockstep keeps them, so that it gets no slower.

| One whole leaf, in the shape chosen for 64 hosts of 30.5 GiB | Llama shape | Qwen3.5-9B |
|---|--:|--:|
| **peak of the ranks and the host process, measured** | **25.7** | **25.7** |
| planned for those, with the agent and spot checks, which this run lacked | 26.9 | 27.1 |
| planned for an owner's totals, its update and the spool, which it lacked too | 2.1 | 1.8 |
| core-seconds | 1,033 | 1,135 |

These are single runs of eight ranks on four cores, with drawn weights. The peak is the sum of PSS, sampled every ten seconds. No limit was enforced, and no whole host with shards was measured.
A first attempt took 34 GiB before it began: the benchmark pickled the job with its starting weights, which a real launch first moves to the store.

## 3. The disk

The design put blocks' inputs on the disk. A pass then can't go on without them, so a slow disk stalls it, and a failed one needs another program that fits in less memory.
If that program must exist anyway, the inputs needn't go to the disk at all. So the memory above needs no disk, and the disk keeps only what can be computed again: attention's results.

The repeated call of attention first asks a spool. The last results stay in memory, and earlier ones are written and read ahead by another thread. One that is refused, late or damaged is computed again.
That takes 2.25 GiB of disk for a Llama leaf, where the design took 7.2 GB. Lean logits stay on, since the program is that of full recomputation.

| Four layers of the 9B shape, core-seconds | Run 1 | Run 2 | Run 3 | Peak, GiB |
|---|--:|--:|--:|--:|
| no recomputation | 105 | 95 | 87 | 8.8 |
| all recomputed | 152 | 117 | 116 | 7.0 |
| with attention's results in memory | 106 | 108 | 109 | 7.2 |
| with half of them through the disk | 109 | 103 | 118 | 7.1 |

By the medians, recomputation costs 23% without the spool, and 13% or 15% with it. The disk here was fast, and cached. A slow one was tested only for its results.

## 4. Choosing a shape

`choose_shape` takes the ranks and threads that use most cores, with the largest TP degree among equals, since a short leaf loses least and holds up a step least. It then gives up memory in the order of its cost:
the second working copy, the owner's state in memory, activations, programs for padded rows, and blocks' inputs. Only the recomputation was timed, and the rest of that order is reasoned.

## What remains

- A recomputed block's scratch is about 3.5 GiB. Recomputing half a block at a time, or an activation's gradient in place, might spare Qwen3.5 its second forward pass.
- On a short leaf the coder is the largest cost. A product could code each tile while it is in registers.
- With recomputation beyond 1, the second forward pass computes attention again, though the first could have spooled it.
