# What a step loses besides its slowest host

**Decisions:** a giver's last passes go backward together. Small buckets of weights share a message. The gain that new stages must promise
follows the hosts' jitter. No work moves within a step. None of these has been timed on real hosts by itself.

## The problem

The step records of [the 2B model on 16 hosts](the-2b-model-on-real-hosts.md) have each host's compute time. Seconds, after the first step:

| Run | Step | The slowest host | The mean host | Step less the slowest |
|---|--:|--:|--:|---|
| bf16, batch 30, even stages, six steps | 46.0 | 45.2 | 37.0 | 0.4 to 0.9 |
| int8, batch 30, layers handed over, eight steps | 36.4 | 31.9 | 26.3 | 1.2 to 8.4 |
| int8, batch 64, layers handed over, three steps | 58.4 | 53.6 | 46.4 | 3.0 to 7.5 |

So the last bucket, the checks, the totals, the update and the wait for weights come to under a second together. Handing over layers added about four,
and so gave back what it had gained. At batch 64, six hosts sent 1.7 to 3.1 GB a step where the others sent 4. We take them for the givers, packing
their exponents because they were behind: a giver's passes are single rows, and only the last one's backward, 8 s, could hide 13 s of gradient.

## A giver's last passes go backward together

Its open passes now take turns at each cut, the last one first whenever it can. A layer's gradient is then finished when all of them have
passed that layer, so the link has all of their backward time. The lanes were there already, so it takes no memory, and no sum changes its order.
Only a pipeline's first stage does this, since a later one has a stage waiting for it.

The simulation that balancing uses, for 16 hosts that differ as the real ones did. Seconds with steady speeds, and in brackets with 6% of jitter:

| Batch, link | Ideal | Even | Before | After |
|---|--:|--:|--:|--:|
| 30, 300 MB/s | 25.2 | 30.4 (31.3) | 28.2 (29.4) | 26.2 (28.7) |
| 30, 200 MB/s | 25.2 | 30.6 (31.5) | 29.6 (31.0) | 28.4 (30.2) |
| 64, 300 MB/s | 45.9 | 54.4 (55.3) | 48.2 (52.7) | 47.2 (51.7) |
| 64, 200 MB/s | 45.9 | 54.6 (55.6) | 52.7 (55.1) | 50.2 (53.0) |

`paced_hosts.py`, in `experiments/handing-over-layers.patch`, has real ranks and paced sockets, but a sleep for compute. These are steps over the ideal once the stages had settled, from one run
each on a busy machine, with equal digests. Even stages take 1.19. "After" also has the two changes below.

| Link, against the target's | Before | After |
|--:|---|---|
| 1 | 1.03 to 1.05 | 1.04 to 1.08 |
| 0.9 | stayed even | 1.06 to 1.07 |
| 0.8 | 1.08 to 1.10 | 1.05 to 1.06, then 1.17 and 1.11 |
| 0.67 | stayed even | 1.11 to 1.22, and went back to even |

So it helps only in a range of links. On a faster one, packing was enough. On a slower one the taker's link is the limit, which the simulation underrates.

## Fewer messages

With a model a tenth as wide, on 8 hosts of one core, a rank's other threads took 0.35 s of a 2 s step. Most was Python, at about 0.2 ms a frame, and not bytes.
On 1,024 ranks an owner's part of a bucket of weights is about 12 KB, and a rank would send and receive 3,400 of them in a step.

So runs of buckets share a message, of up to 256 KB and an eighth of the model. The first runs are short, so that forward starts as soon as before.
Milliseconds of a rank's step on those 8 hosts, in two alternated runs:

| | The update, with its sends | The mesh's thread | Decoding |
|---|--:|--:|--:|
| before | 138, 158 | 206, 205 | 66, 70 |
| after | 109, 117 | 178, 181 | 52, 55 |

That is 4% of the step's CPU time. The steps themselves differed by less than their noise. Gradients still go bucket by bucket, since buckets are where layers move.

## Smaller gains

Real hosts' times changed by 4 to 6% between neighbouring steps, and by more over several. A fixed threshold of 5%, and a median of 15 steps, were chosen for 12% with no memory.
These are the real balancer's steps 8 to 30 over the ideal, against simulated hosts: means of six runs, with 0.6 s for each change. The hosts that drift have 4% of noise on a slow 6%.

| | Drifting, batch 30 | Drifting, batch 64 | 12% of noise, batch 64 |
|---|--:|--:|--:|
| 5%, 15 samples | 1.220 | 1.181 | 1.318 |
| 2%, 15 samples | 1.211 | 1.170 | |
| 2%, 7 samples | 1.200 | 1.159 | |
| **2% or half the jitter, 9 samples** | 1.203 | 1.164 | 1.321 |

## Moving work within a step

With 5.5% of jitter the slowest of 16 level hosts is 10% late, and that is all there is to gain. `experiments/within_a_step.py` tries two kinds of design, with no cost
for deciding or for new programs. How long a host's speed lasts wasn't measured, so it tries several. Steps over the ideal, at two and at four rows a host:

| A speed lasts | Nothing | The last layers of the last row, decided as forward gets there | A host that has finished helps a late one | The same with a free link |
|---|--:|--:|--:|--:|
| 2 s | 1.10 | 1.085, 1.070 | 1.055 | 1.015 |
| 10 s | 1.10 | 1.070, 1.061 | 1.055 | 1.015 |
| 30 s | 1.10 | 1.049, 1.053 | 1.055 | 1.015 |
| 300 s | 1.10 | 1.018, 1.048 | 1.055 | 1.015 |

A helper could take weight-gradient products, or redo one row's first layers and go on with its backward. Either way the late host must still send about a gradient's
bytes, and its link is already busy for three quarters of its backward. That leaves 4%. Deciding the last layers late gains 2 to 5%, and 7% only if
speeds last for minutes, when the balancer sees them anyway. It also needs single rows on every host, a program for every range, and an agreement among hosts in mid-step.
Neither was built. On links of 10 Gbit/s, helping at the end is the one to try.

## What didn't help

Variants took turns inside one run, with two of the 2B model's layers in int8, on a busy machine. Median milliseconds a step:

| Two hosts of four ranks, over loopback | | 16 ranks on 4 cores | |
|---|--:|---|--:|
| as built | 1,991 | as built | 2,072 |
| network threads on any of the host's cores | 2,077 | `SCHED_BATCH` | 2,078 |
| ranks spin for 4 µs, not 400 | 2,030 | time slices of 100 ms | 2,053 |
| network threads never preempt | 2,018 | both | 2,091 |
| short slices for them, and long ones for compute | 2,102 | both, and pinned | 2,156 |

So spinning starves nothing that we could see. One such host with no traffic took 1,892. Against 4 ranks on the same 4 cores, 16 took 1.16 and 1.28 times as long in
int8, and 1.35 and 1.12 in bf16. Their cores were 91 to 96% busy, so most of that is the work of TP 16, and not the scheduler's.

Memory levels off when stages change. Through 24 changes on 4 small hosts, shared memory came back to 389 MiB whenever the stages were even again. Private memory
went from 280 to 319 MiB in the first nine, and to 324 by the end. Half of that is the owners' pool, since more subtrees wait for a sibling.

## Small jobs against 0.1.0

Both versions ran at the same time on the same cores, over loopback. Milliseconds of CPU time in a rank's step:

| Job | 0.1.0 | Now | Where the difference is |
|---|--:|--:|---|
| S in bf16, 8 hosts | 503 | 521 | decoding weights, 18 |
| M in bf16, 4 hosts of one row | 2,202 | 2,402 | decoding weights, 216 |
| 3.3M parameters, 6 hosts at TP 16 | 11.2, 11.1, 11.1 | 13.2, and then 11.8 and 11.9 | the checks of the state, and owners that add frame by frame |

The last row's second figures are after three cuts: no empty context around a TP wait, no transfer object for a frame that nobody waits for, and plain tuples for tags.
These are a run's first steps, whose differences are the largest.

Through `samebits.train`, 1,024 ranks on 8 cores of a busy machine took 22.0 and 25.4 CPU seconds a step, where 0.1.0 took 17.0 and 19.8 in the runs beside them. Without spot checks, one run
took 22.7 beside the second pair. We read that as a loss of 30%, with 13 points from spot checks. An idle machine bore out neither.

### On an idle machine

`experiments/rank_cpu.py` gives each thread's CPU time. These are milliseconds for a rank's step at 64 x 16, on 32 Zen 3 vCPUs, with equal digests. Each row had a machine of its own, and its runs alternated.

| | 0.1.0 | Now | Now, without spot checks |
|---|---|---|---|
| before the changes below, with default saves | 24.8 (a disturbed run), 20.8, 20.6 | 24.6, 22.8 | 23.0 |
| with all but the last, and no saves | 23.8, 22.3, 21.4 | 23.8, 23.4, 23.0 | |
| with all, and no saves | 22.7, 21.0, 20.8 | 23.8, 22.0, 22.5 | 22.9, 21.9, 22.3 |

So the loss was 10% or more, and is 6%, in CPU time and in step time. `perf` puts 51 to 58% of the machine in the interpreter, and under 9% in our kernels. Over half goes to the two threads that move frames.

- **Weights go whole when all hosts have one IP address.** We had kept the differences for the fault tests' sake. Those across namespaces still have them, as do the tests of workers, and one kill test uses two loopback addresses.
  Coding only while the link is the limit, as for gradients, would serve fast real links too. But it could cost the 2B model, and there was no real link to try it on.
- **A round of spot checks pays for all that it does.** Finding the givers, decoding and the frame itself were outside the budget, and the first seeded a generator for each rank of a host. The frame's 0.1 ms is an estimate.
  Checks now add 4.3, 0.5 and 1.0% of CPU time, and 3.2, -0.6 and -0.6% of step time.
- **Less Python for a frame:** tags are cached, an owner that only stores a subtree sets no NumPy error state, and a lone part of an embedding's gradient skips the tree and two kernel calls.
- **Fewer reads.** A frame took three: its header, its bytes, and one that found nothing. A header is now read with up to 16 KB behind it, and the last read is gone. This job's gain from that last step was too small to see.

Each change's own gain is below the noise of these runs, and wasn't measured.

**Open.** Of the 1.3 ms that remain, the mesh's thread has 1.2 and the main thread 0.7, while the gradients' thread saves 0.6. We take the first for owners that add pair by pair as frames come, where 0.1.0 kept all 64 and added
once. That is what bounds their memory, so only small buckets could wait. In bf16, S at 8 x 4 took 7, 8 and -3% longer than in 0.1.0, for a cause that we didn't find. M at 4 x 8 took 19 to 26% less time, but 13 to 16% more CPU time.
With four threads a rank, S at 8 x 1 and M at 4 x 2 took 3 to 6% less time and 1 to 3% more CPU time, leaving out a pair in which 0.1.0's run was disturbed.

[A later entry](cheap-bytes.md#small-jobs-on-one-machine) goes on from here.
