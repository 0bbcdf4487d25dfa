# One step late

## The problem

[Claimed rows](integer-sums.md) leave a barrier. At a step's end each host waits for the last row, and then for the update and the first weights. With three rows a
host that is a sixth of the step or more, and with one row, half. Hosts stay busy only if the next step's passes don't need this step's update.

## The design

Step `t + 2` reads `2 W[t] - W[t-1]`. Simulations in PyTorch had shown that plain stale weights learn much worse, and that AdamW suffers even from weights that are
moved on. So the delay is refused with anything but Muon. It also needs integer sums: with the tree's fixed assignment, a fast host would only wait a step later.

| Question | Chosen | The other way |
|---|---|---|
| Which side gets the new thread? | the passes. The step loop, saves and evaluation stay in the main thread, unchanged | with the update behind, each of those would have had to handle a step that isn't finished |
| Where do the next weights go? | a second working copy, 3.8 GiB for the 2B model | taking them layer by layer as backward frees the last would tie every owner to the slowest host's backward pass |
| From what are they coded? | the other copy, which is one step old | the copy that they replace is two steps old, so differences would be twice as large |
| What does a checkpoint hold? | the weights that each of the next two steps reads, in float32 | two bfloat16 in one word would save a quarter of the 2B model's checkpoint, with a second case for float32 weights |
| How does evaluation get the true weights? | they go through the copy that is free, and the step's weights are then sent again | a third copy. The price is two more all-gathers for each evaluation |

## What each change gained

Sixteen hosts of 8 vCPUs, the 2B model in int8, one run each, on the same machines within half an hour. Their solo rates gave an ideal step of 24.9 s for 45 rows, and 8.9 s for 16.

| Code and spec | Rows | Mean step, s | Share | Bytes a parameter |
|---|--:|--:|--:|--:|
| 0.2.0, bfloat16 tree, AdamW | 45 | 37.8 | 66% | 2.2 |
| integer sums, AdamW | 45 | 34.8 | 72% | 1.0 |
| and the delay, with Muon | 45 | 34.4 | 72% | 1.1 |
| the same | 16 | 19.7 | 45% | 1.0 |
| with the rounding in the product's epilogue, and Rice's code | 16 | 19.4 | 46% | 1.0 |
| with the passes' thread at niceness 10 | 16 | 17.3 | 51% | 1.0 |

**The delay gained nothing on 16 hosts.** The hosts were 96% busy, so it did remove the waits. But it needs Muon, which with the update took 3.4 s of every host's cores. That falls with the
number of hosts, and is why the delay is for large jobs. The tunnel took 2.1 s, and our own coding and sockets 1.6 to 1.9.

**Cheaper coding didn't show,** though it cut that last figure to about 1.1 s. With one row a host the step was bound by a chain instead: a slow host's row, then an update that shared its cores
half and half with the next row, then the weights. Giving the update priority shortened that chain, and was the only change of the three that we could see.

## The dispatcher's rule

[A simulation](experiments/claims_in_time.py) runs the real dispatcher on recorded speeds of hosts, with 8.5 s a row and the CPU costs above. These steps are **simulated**, on 64 hosts.

| A replica is turned down if others would be sooner by | 63 rows | 180 rows | The same without a delay |
|---|--:|--:|--:|
| 2% of a row, as built | 13.1 s | 28.4 | 18.3, 35.3 |
| 10% | 13.0 | 28.4 | 18.4, 35.2 |
| 25% | 13.0 | 28.5 | 19.0, 35.2 |
| never | 14.1 | 28.4 | 19.0, 35.4 |

We had suspected that noisy times made the dispatcher give fast hosts a second row too often. The margin makes no difference, so it stayed.

## How it learns

Held-out losses with Muon, with `benchmarks.learning`. The first table is seed 0 of a Llama of 7.2M, from scratch for 5,000 steps. The delayed runs in it had [the first rule for quanta](integer-sums.md#the-arithmetic).

| Learning rate | 0.00075 | 0.0015 | 0.003 | 0.006 |
|---|--:|--:|--:|--:|
| float sums, no delay | 2.3405 | 2.2673 | **2.2464** | 2.2541 |
| integer sums and the delay | 2.3442 | 2.2778 | **2.2542** | 2.2677 |

| At 0.003 | Seeds 0 to 2 | Mean |
|---|---|--:|
| no delay, 5,000 steps | 2.2464, 2.2494, 2.2539 | 2.2499 |
| no delay, 4,500 steps | 2.2624, 2.2663, 2.2719 | 2.2669 |
| the delay as built, 5,000 steps | 2.2518, 2.2496, 2.2538 | 2.2517 |

A tenth fewer steps cost 0.0170, and the delay 0.0018. So the delay, with its integer sums, costs **about 1% more tokens**. That gap is under the seeds' spread; seed 0 alone gives 3%.
We had expected up to 5%. So neither delaying only some rows nor the layer-by-layer fallback was built.

SmolLM2-135M, continued for 200 steps at 0.0002, reached 2.7509, 2.7477 and 2.7469 without the delay, and 2.7509, 2.7478 and 2.7468 with it (first rule). With seed 0, 0.0001 gave 2.7788 and 2.7791,
and 0.0006 gave 2.7699 and 2.7688. Nothing larger was compared, and the 2B model's batch is 16 to 45 times as large.

## On 64 hosts

The 2B model in int8 on Zen 5 hosts of 8 vCPUs, in this order within 45 minutes, one run each. Solo rates gave an ideal step of 8.4 s for 63 rows and 24.1 for 180 before the first run, and 8.0 and 23.0 before the fourth.
A solo time is extended from models of 1 and 8 layers, and is noisy: the hosts' ranged from 3.9 to 13.2 s a row, with a median of 8.9.

| Code and spec | Rows | First step, s | Later steps, s | Mean | Share | Goal |
|---|--:|--:|---|--:|--:|--:|
| the delay | 63 | 34.5 | 19.1, 17.5, 7.8, 17.3, 10.8, 14.1, 14.2, 14.0 | 14.4 | 59% | 70%, 12 s |
| the delay | 180 | 52.2 | 32.6, 27.6, 25.9, 28.1, 27.9 | 28.4 | 84.8% | 85% |
| the delay, 16 ranks a host, with saves and faults | 63 | 43.3 | 28 steps, from 5.3 to 22.7 | 15.0 | 56% | |
| integer sums, AdamW | 63 | 51.3 | 17.2, 16.4, 18.8, 16.1 | 17.1 | 47% | 50% |
| the bfloat16 tree | 63 | 30.0 | 23.6, 19.2, 19.4 | 20.7 | 39% | 1.4 times 0.2.0 |
| the same in 0.2.0, with equal digests | 63 | 39.0 | 31.9 | | | |
| the bfloat16 tree, on 62 hosts | 180 | 75.3 | 41.2 | | 58% | 1.15 times 0.2.0 |

So with 63 rows cheaper bytes and the faster kernels gave 1.35 times (second steps) to 1.54 (means), integer sums 1.21 more, and the delay 1.19 more. The simulation above had said 13.1, 28.4 and 18.3 s.
Without second steps, which still settle, the delay's shares are 62% and 88%.

Two machines were taken away during 0.2.0's run. We had told every job to wait for all 64, and noticed late, which cost a quarter of the machine time. So 0.2.0 has one timed step, and neither it nor integer sums
without the delay has one with 180 rows. The runs on 16 hosts were not alternated three times either. The first run also [lost a live link](late-or-cut.md#it-happened-once-more) and began again.

**Why 63 rows miss.** The hosts no longer wait: over a minute of the run with 16 ranks, one host's cores were 7% idle. But only 60% of their time went to the passes. Our network threads, which also code and
add the sums, took 12.5%, the main threads with Muon 9%, and the tunnel's process 4%. Those costs are the same for each step, whatever the batch.
A step of 12 s needs a faster row, or about half the CPU time for each byte. Real network cards would remove the tunnel's part.

**A slow start.** A first step with integer sums is 5 to 20 s longer than the tree's, since a pass must measure the first quanta. After each recovery, loading took 25 to 28 s, of which 20 came after the last shard was read, when hosts gather and check two sets of weights.

On one machine, with 12 hosts of which 3 ran at half speed and 31 rows (`benchmarks.uneven`), a step took 1.83 s with the tree, 1.46 with integer sums and 1.33 with the delay, where the ideal is 1.02: 56%, 70% and 77%, against a goal of 85%.
The last figure has Muon's update in it. That run first printed 134%, because its solo rates were timed with a lone host's whole update running beside the passes.
