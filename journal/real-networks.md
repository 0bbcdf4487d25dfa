# What separate machines changed

The current figures are in `benchmarks-of-0.2.0.md`. These are the decisions that they forced.

## A second write after each log entry in a bucket

We took a store's acknowledgement to mean durable. With MinIO's data on a disk that drops unsynced
writes, both of the first two power losses showed otherwise. In the first, step 2442 had been reported
as saved, and the job resumed from 2425. In the second the leader survived and wrote the next slot, so
the log had a gap for good. Only the last object was lost each time, which fits an unsynced rename
that the next object's sync commits.

| Option | Verdict |
|---|---|
| Tell users to make MinIO sync | the default would still lose data; not tried |
| Have the leader rewrite a missing entry | mends the gap, but a reported save still dies with the leader |
| One more small write before an entry counts | chosen: 6 power losses of 6 lost nothing |

The create and the second write are retried as a pair. Retrying only the second would succeed against
a server that had restarted and forgotten the first. It costs one request an entry, off the step's
path. It relies on the two objects sharing a journal, which several drives may not.

That left two ways to a gap, both found by reading. A host could read an entry between its two writes
and build on it, after its writer and the store had lost power. And a writer that was paused through
the restart saw no error, so it didn't repeat the first write.

| Option | Verdict |
|---|---|
| The reader stores the entry again, from its own copy | brings back an entry that a new leader may have replaced, and the reader can die too |
| Second write, then read the entry back | after one loss of power the entry can be made again just after the second write, and go with the next loss |
| The same, and compare the object's tag and time before and after | chosen, for a writer's own entries and for the one that it first builds on |

An entry now takes five requests, not two. The spec, which entry 0 names, had no second write and
now has one. The tests imitate each loss by deleting the last object from a real MinIO. This version
has not been through a real loss of power.

## A forgotten shard ends the generation, not the job

A lost shard was first reported as a store that is down, so the leader retried a manifest that could
never be whole: 45 s later one host gave up, or the leader stepped down and stayed out. Now it is a
failed save like any other. With a shard deleted behind a proxy, four runs of 30 steps ended with the
reference's digests 0.6 to 1.4 s after the loss, where three had ended with code 75 after three time-outs.

A run with a save every ten quick steps showed why retired folders stayed in a bucket. Deleting one
takes three requests, they went one at a time, and the leader left after one time-out with over 40 to go.
They are now deleted eight at a time, and the job ends after them.

## The largest micro-batch between hosts

The layout assumed a fast link, and spent a tie in speed on less memory. Between two namespaces with
transfer at 70% of compute (model S, a busy machine), its four passes took 1.59x the free link's step
and one pass took 1.21x, at no cost on a free link. So between hosts it no longer trades speed for
memory, but for keeping 5% of it free. S stays above 1.15x because its embedding and output layer are
38% of its weights: the first is needed before any compute, and the second arrives last.

## Earlier subtrees leave early

After a loss or a rebalance some hosts hold two subtrees, and both gradients waited for the last
backward pass. Now a finished one leaves during its own. By `plan`'s formula that makes a lost host
free on the link in several of the target's set-ups. It was not timed against the old code.

## Weights go two buckets at a time

[One window for all peers](send-window.md) has since replaced this.

Eight hosts hid less of a capped link than four: a step took 1.14 to 1.27x compute. Changing TCP's
congestion control made no difference, and a rough try at ordering the sends in each host was no
better. `experiments/arrivals` then traced every frame. Gradients were never the problem: they took
0.05 to 0.09 s after backward, the vote included. The rest was forward waiting for weights.

All buckets of weights were queued at once, and forward needs each bucket from *every* peer. Between
namespaces, one peer's first third arrived after 0.64 s, when another's had all come by 0.36 s. On real
machines, single connections also stood still for 0.15 to 0.2 s, as they would for a retransmission
time-out; we didn't confirm that with packet counts.

Now a host sends a bucket only when it has all of the one that is two earlier. Since everyone sends to
everyone, that keeps all connections in step, with no acknowledgement and no socket option. The window
was changed from step to step inside one run, so that each met the same noise. Eight machines at
280 Mbit/s, even shares, medians of 10 or 12 steps each:

| Buckets | On their way at once | Mean wait for weights, s | Step / slowest host's compute |
|---|---|--:|--:|
| 20, of 2 MB | all | 0.48 | 1.15 |
| | 8 | 0.45 | 1.13 |
| | 5 | 0.45 | 1.15 |
| | 3 | 0.51 | 1.12 |
| about 55, of 0.7 MB | all | 0.40 | 1.14 |
| | 4 | 0.51 | 1.09 |
| | 3 | 0.27 | 1.04 |
| | **2** | 0.19 | 1.04 |

Neither change works alone. With the old buckets a window of two even made the transfer longer, 1.4 s
against 1.1, which nearly had the idea dropped. The price is latency: a step's weights take up to about
25 one-way trips, behind the forward pass.

### It was wrong for 16 hosts

We took the result from eight hosts to be general, and only the closing measurements tried 16: 1.32x at
300 Mbit/s and 1.73x at 250. Again changing the window from step to step, at 250 Mbit/s, the step's time
beyond compute was:

| On their way at once | All | 4 | 2 | 1 |
|---|--:|--:|--:|--:|
| buckets of 1 MB, s | 1.19 | 1.38 | 2.20 | 2.53 |
| buckets of 4 MB, s | 1.23 | 1.18 | 1.76 | 3.08 |

The kernel counted hundreds of fast retransmits and loss probes a host in such a run. In step, a stall on any
of 240 connections holds up all of them. Having each host begin with a different peer, against incast, changed
nothing (2.2 to 2.3 s). With a model four times the size at 800 Mbit/s, where transfer was under half of
compute, the window was level on 4 and 8 hosts and slightly ahead on 16 (0.17 against 0.27 s). So it isn't the
number of hosts alone, and a window in bytes that adapts to loss is probably the right design. Until there was one, the
window was used on up to eight hosts, where it was never clearly worse, and 16 hosts missed the goal.

### The floor

In float32 a floor remains. Weights are half of the bytes and forward is a third of the compute, so at a
transfer of 67% they just fit. `plan` now uses that, in place of a fitted 30%.

## Pacing on noisy cores

Weak scaling kept 68% at 32 hosts. Was that the cores? Eight machines ran one-host jobs that never
talked, for 78 steps. Their times were then replayed, shifted against each other to stand for more
hosts, with 16 leaves a host and a link that costs nothing:

| Mean step, s | 2 hosts | 8 | 32 | 32 against 2 |
|---|--:|--:|--:|--:|
| equal shares: any trainer that waits | 2.30 | 2.68 | 3.18 | 72% |
| new shares at every step, from a running average | 2.27 | 2.44 | 2.84 | 80% |
| shares that know the coming step's times | 2.21 | 2.12 | 2.13 | 104% |

So it is the cores, and no pacer that looks back reaches 85% on them: a step's time correlates only 0.7
with the last one's. Taking work over *within* a step could, but then an owner no longer knows in advance
which subtrees come from where. That wasn't built.

The first pacer wanted a host to be 25% slow in four steps running, and judged new shares by whether the
next four steps were shorter, which was mostly noise. In the same replay, with uneven shares costing
0.1 s on the link:

| Mean step, s | 8 hosts | 32 | 32, if they cost 0.8 s |
|---|--:|--:|--:|
| no pacer | 2.69 | 3.19 | 3.19 |
| the first pacer | 2.64 | 3.19 | 3.23 |
| a running average, and the link's wait measured apart (chosen) | 2.58 | 3.07 | 3.29 |

On another recording the three gave 3.58, 3.51 and 3.33 s at 32 hosts. On real machines a gain of this
size is lost in the noise: 3.05 against 2.99 s on 8 hosts (two runs each, old first), and 3.15 against
3.30 s on 32 (one each), where the second's average host was 10% slower. The new pacer stays because it
moves after two or three slow steps, and not five or six.

Every rank derives the shares by itself, so the pacer's arithmetic must be the same everywhere. A first
draft used `**` and `sum`, which differ between C libraries and between Python 3.11 and 3.12.

## What uneven shares cost on the link

Bytes once came out 1.5 times ZeRO's least. The first guess was retransmission, the second a faulty
meter; it was the pacer, whose shares of 15 or 19 leaves are three or four subtrees, each a whole
gradient. With random paces on 32 hosts, a limit of two brings the busiest host from 4 gradients to 2 and
the average from 2.6 to 1.8, and ends the compute 11% after the ideal, where it was 3%. A strict limit gave
10 leaves a replica where 8 were possible in one small case, so a third is allowed if it gains 15%.

The traces showed a larger cost. A host with two subtrees starts with the small one, whose forward pass
hides almost none of the weights: on the capped link the wait rose from 0.4 s to over 1 s. Starting with
the large one only moves the wait to the gradients. Running the small pass *between* the large one's
forward and backward would hide both, for a second arena. That wasn't built.

## Level with PyTorch?

The first comparison had two runs a side, in fp32, with one rank a host, and one run's step varies by a
fifth here. More runs gave 1.2 to 1.3x for that set-up, and 1.6 to 1.8x in bf16. With both vCPUs in use
on 8 or 16 hosts fp32 really is level, and the exchange's waits don't explain it. We suspected the large
micro-batch that is chosen between hosts. It does cost something: on one core, passes of 2 rows were a
median 11% faster than one of 16 (14 pairs, from 21% slower to 20% faster). But it is what hides the
link, so it stays.
