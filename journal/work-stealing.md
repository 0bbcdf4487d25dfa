# Ranks steal work while they wait

**Decision:** a large kernel call on shared memory is offered to the host's other ranks, and any rank
that waits for a counter computes blocks of it. The same code balances a rank's threads. It replaced
the claimed blocks of pooled products, and the thread pool's weights.

## The problem

On 16 real hosts the 2B model's compute took 50 s where the same cores alone need 34. Network traffic
takes some cores more than others, and a TP group moves at its slowest rank's pace. Only pooled
products could go to whoever was free: a third of the work. With one busy process on one core of
eight, which takes 6% of the capacity, the passes took 56% longer.

## Options

| Option | Verdict |
|---|---|
| Every rank lowers every rank's program, and all claim tasks from one list | Not built. It has no barriers, but lowering takes 8 or 16 times as long in each recovery |
| A group runs the TP 1 program, with every call cut into claimed blocks | Not built. Every rank must then know where each other's gradients go, and small calls lose their caches |
| One rank with 8 threads that steal | Built, since it is the same code. Its passes are as fast, but its update and digest run on one thread: see below |
| Offer the C call itself | Chosen. Arenas are mapped before the fork, so a call's pointers hold in every rank. Lowering, ZeRO and new kernels needn't know |

A block of a product packs one operand again, so an owner takes long runs, of 512 lines or more. It
takes short ones only while some rank is idle, or if thieves took over 5% of its recent calls. Thieves
take from the other end. Offers wake nobody: a waiting rank naps for 0.05 to 2 ms, and looks again.

## The gain

`experiments/slow_core.py`, the commits before and after alternately, on an idle Zen 3 machine in bf16,
with equal digests. One layer of the 2B model, one row, TP 8 on 8 cores. Milliseconds of the passes:

| | Before | After | Ideal for the capacity left |
|---|--:|--:|--:|
| no rival | 1,566 (1,513-2,126) | 1,524 (1,458-1,581) | |
| a busy process on one core | 2,367 (2,362-2,568) | 1,750 (1,729-1,789) | 1,626 |

Three layers on a busy Zen 5 machine, one run each. Whole steps, and in brackets the passes:

| | Before | After | Before, with a rival | After, with a rival |
|---|--:|--:|--:|--:|
| TP 8 | 1,724 (1,549) | 1,630 (1,459) | 2,637 (2,442) | 2,014 (1,837) |
| one rank of 8 threads | 3,199 (1,752) | 2,603 (1,402) | 3,866 (2,425) | 3,170 (1,869) |

So the ideal is missed by 8% on Zen 3 and 18% on Zen 5. Our explanation, not measured: the rival keeps
its core for some milliseconds at a time, and a rank that loses its core can neither finish its block
nor offer its next call. That is a fixed time for each call, so it weighs more on the faster machine.
The update isn't stolen either, since its hashes are driven from Python.

Replicas steal from each other too. With 16 ranks on the Zen 3 machine, milliseconds a step:

| | Before | After |
|---|--:|--:|
| S, TP 1, three runs | 642 (614-692) | 599 (414-666) |
| GPT-2, TP 2, one run | 4,506 | 3,306 |
| three layers of 1B, TP 4, one run | 4,845 | 4,485 |

## What didn't help

Variants took turns inside one run on the busy Zen 5 machine: one layer, median of six passes, in ms. The
bursts are three unpinned processes that take two cores between them, 2 ms at a time. Differences
under 10% are noise.

| | No rival | One rival | Bursts |
|---|--:|--:|--:|
| as built | 495 | 635 | 694 |
| no offers, and no claimed blocks | 732 | 1,042 | 786 |
| ranks not pinned | 482 | 751 | 884 |
| not pinned, and sleeping after 10 µs | 492 | 700 | 840 |
| an owner that isn't behind takes the whole call | 567 | 664 | 660 |
| shorter runs for owners and thieves | 517 | 618 | 689 |

We expected unpinned ranks to win, because Linux could move a stalled rank to an idle core. But thieves
leave no core idle.

Where ranks outnumber cores nothing is offered: the scheduler evens them out, and a thief would only add packing.
On the busy machine, with 16 ranks on 4 cores, a pass took 1,706 ms against 1,197 for 4 ranks. Pinning four ranks to
each core changed nothing. Asking Linux for time slices of 40 ms gave 1,526, inside the noise, and needs
Linux 6.12, so it was left out.

## A wait that didn't steal

A thread merges gradients behind backward. A replica that had finished waited for that thread's `Future`, which is no counter, so it took no blocks
just when the slowest replica needed it. We found it by timing each call of a step: in S, a mean rank was outside its passes for 42 ms of 235, and helped
for about 3. `shared.result_of` waits as a counter does. Milliseconds a step, on 8 busy Zen 5 vCPUs with 8 ranks:

| | Before | After | After, spinning before each nap |
|---|--:|--:|--:|
| S in bf16, pinned; the three took turns in one run | 256 | 217 | 212 |
| four layers of M in int8, the same way | 953 | 815 | 889 |
| S in int8 through `train`, so with rotation; four alternated runs | 137 (134-139) | 128 (120-130) | |

It doesn't spin, since the thread that it waits for needs the core.

## It doesn't replace taking turns

We hoped to drop [the rotation of replicas over cores](taking-turns.md). With stealing on, through the
command line, on 16 cores of the idle Zen 3 machine in bf16. Tokens/s, median and range of three alternated runs:

| | With rotation | Without |
|---|--:|--:|
| S, TP 1 | 31,488 (30,434-33,832) | 24,355 (22,968-25,554) |
| M cut to 3 layers, TP 1 | 6,824 (5,856-6,874) | 5,397 (5,197-5,824) |
| the same, TP 4, micro-batch 4 | 5,600 (5,239-5,948) | 6,054 (5,448-6,060) |

So it stays. Our guess is that a late replica has many short calls left, and thieves can only share the one at hand.

Once every wait stole, rotation was switched on and off inside one run on the 8 Zen 5 vCPUs, in int8. It no longer showed: S took 145 ms with it and 148 without,
and three layers of M 564 and 550. That is one machine, and those differences are noise, so it stays for now.
