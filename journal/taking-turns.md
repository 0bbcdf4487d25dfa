# Replicas take turns on the cores

## The problem

One rank alone ran model S at about 77% of the instruction peak. Sixteen together ran at 45 to 55%.
The profile of a rank had nothing large in it, but a step was 19 to 31% longer than the mean rank's
passes (649 against 495 ms in one run). The loop that measures the peak showed why: with 32 vCPUs
busy, most ran at 117 GFLOP/s, and some at 83 or 59. A vCPU is a thread of a physical core, and
whatever runs on the other thread is out of our sight. Pinned ranks with equal work wait for the
slowest.

## Options

| Option | Result |
|---|---|
| Huge pages for the shared weights and gradients | The first guess. One core, median GFLOP/s: S 149 to 150, M 174 to 188. Not the cause, though they are [used now](outside-the-passes.md#huge-pages) |
| An idle replica takes a subtree from a busy one | Not built. S has 4 sequences a replica and M has 2, so the smallest piece of work is as large as the gap. The merges, which are bound in advance, would also change at every step |
| Swap the ranks that are furthest ahead and behind | Not built. It needs each rank's progress in shared memory, and the blind version below was tried first |
| Move every rank to its neighbour's cores, again and again | Below |

`experiments/rotating_ranks.py` changes the period every few seconds inside one run of S in fp32,
on an idle Zen 3 virtual machine. Mean seconds a step, of 15 to 25 steps each:

| Cores | Pinned | A move every 100 ms | Every 20 ms |
|--:|--:|--:|--:|
| 16 | 0.708 | 0.604 | 0.588 |
| 32 | 0.428 | 0.400 | 0.381 |

## The choice

The fork server moves each replica 24 times a step, but no more often than every 20 ms, and never
across NUMA nodes. Steps under 80 ms are left alone. It touches no value, and nothing in the step.
Ranks with [threads](threads.md) move at most every 200 ms.

The commits before and after, alternately, on the same kind of machine. Tokens/s, median and range
of three runs:

| Layout | Before | After | Gain |
|---|--:|--:|--:|
| 16 ranks | 24,321 (23,360-25,262) | 32,543 (30,730-32,624) | 34% |
| 32 ranks | 39,919 (38,014-40,826) | 44,739 (41,927-46,279) | 12% |
| 16 ranks, TP 4 | 20,228 (19,237-20,644) | 23,486 (20,979-23,782) | 16% |

On a machine whose cores are all alike this can only cost: a refill of the caches at each move. We
had no such machine, so that cost is unmeasured. The trick is not particular to samebits, and a
PyTorch job of several processes might gain from it too. The peer doesn't use it.

## What answers "cores differ in speed" now

Three mechanisms are left. [Work stealing](work-stealing.md) replaced the claimed blocks of pooled products and the threads' weights.
[Stages](handing-over-layers.md) replaced the pacer, and [named subtrees](sharded-gradients.md) the early messages. The third is this one.

Once a replica that has finished could steal from a slower one, we tried again to do without it. S in bf16 on 8 ranks of a busy Zen 5 machine,
median seconds a step in alternated runs:

| | Taking turns | Pinned |
|---|---|---|
| no rival | 0.300, 0.294, 0.289, 0.278 | 0.277, 0.307, 0.302, 0.275 |
| a busy loop on one core | 0.310, 0.269, 0.312 | 0.354, 0.329, 0.371 |

It costs nothing that these runs show, and gains 15% where one core is slow. So it stays.
