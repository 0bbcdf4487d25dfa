# Work finer than a row: handing over layers

**Built for 0.2.0, and removed.** A subtree's last layers could move to other replicas, at cuts of the graph.
[The last section](#why-it-was-removed) says why it went. The code is in `experiments/handing-over-layers.patch`.

## The problem

The 2B model on 16 hosts has two to five rows a host, of 10 to 18 s each, and hosts differ by up to 1.8 times. One row more
is a third of a step. Moving a row also costs a gradient on the link: 13 s in bfloat16 at 2.4 Gbit/s.

## The options

These are **simulated** steps, over the ideal for the hosts' summed speeds, with bfloat16 gradients, 30 GiB a host and
steady speeds. "Rows" is the best split of whole subtrees, even if it wouldn't fit in memory.

| | Even | Rows | Integer sums, 16 bits | The same with a free link | Layers |
|---|--:|--:|--:|--:|--:|
| one of 16 at half speed, 48 rows | 1.95 | 1.30 | 1.42 | 1.29 | 1.02 |
| one of 16 lost, 48 rows | 1.26 | 1.26 | 1.37 | 1.25 | 1.01 |
| 10 to 18 s a row, 64 rows | 1.46 | 1.10 | 1.23 | 1.16 | 1.04 |
| the same, 30 rows | 1.55 | 1.36 | | | 1.13 |
| 63 hosts of 16 ranks, 180 rows, 10 Gbit/s | 1.53 | 1.18 | | | 1.02 |

The integer columns' third row has another draw of speeds. With float32 gradients at 2.4 Gbit/s, layers gain next to nothing
(1.42, 1.37 and 1.47 in the first three rows): a giver's small passes can't hide 26 s, and its stack takes 7.5 GiB.

**Integer sums** let any host claim any row during a step. But the unit is still a row, and a host that claims rows one by one
hides the link behind one row's backward. Their accuracy was better than we feared. On model S at step 22, with 32 leaves and a
scale for each weight row of 8 times the last step's largest sum:

| Sum | Median error | Bits that a host's three rows pack to |
|---|--:|--:|
| float32 tree | 4e-8 | 32 |
| bfloat16 tree | 3e-3 | 16 |
| 32-bit integers | 1e-8 | 26.9 |
| 16-bit integers | 7e-4 | 10.9 |

But 1.3% of the sums overflowed that scale, which the errors leave out. A safe scale would cost several bits more, and it would be
a new spec with a new product epilogue. Handing over layers moves no bit.

## The schedule

- **Wrapping rows around all hosts,** as McNaughton's rule does, splits a row at most once, but a host's run of rows is then two
  or three subtrees, each a whole gradient. We didn't build it. Instead only the surplus wraps: a giver's subtree keeps its first
  layers, and its last ones fill one taker after another. The cluster sends the same gradient bytes.
- **The giver keeps the first layers,** so it starts at once and ends the step. The taker with the loss holds nothing between
  forward and backward.
- **The order is decided at run time.** A fixed order would stall whenever a host is later than planned. A taker's own pass pauses
  at every cut, and the group's first rank says what runs next. Each open pass has its own barriers, so lowering didn't change.
- **A pipeline's gradients never wait for ring space,** and are never joined with a whole stage's. Otherwise a replica could block
  on a sibling that needs its help.
- **Programs are made for each range.** The 2B model's whole one takes 0.1 s to lower, so one program for each layer wasn't worth it. On real
  hosts a change took 0.6 s. A change also gives back the memory that the new stages don't use, which is dear to touch again on
  virtual machines. That is one more reason to change seldom.
- **The link's speed is measured** from frames that wait in the send window. We first meant to infer it from the step's wait, but a hidden
  link looks just slow enough to be hidden, and that would have ruled out every giver.

Each of these changes was simulated by itself:

| Change | Before | After |
|---|--:|--:|
| a short taker gives up its guests' lanes before its own micro-batch; worst of ten draws at 64 rows | 1.14 | 1.08 |
| six rounds of levelling in place of three (measured with eight); mean of ten draws at 30 rows | 1.15 | 1.11 |
| the layout avoids long passes of one leaf; it had chosen TP 4 after a lost host | 1.47 | 1.01 |

## On real processes

`emulated_hosts.py`, in the patch, runs the real step loop on 16 hosts whose compute is a sleep, on a busy machine, over loopback.
One run each, with digests equal to the reference's. Equal hosts took 1.05.

| | Even | The last two of seven steps with stages |
|---|--:|--:|
| one at half speed | 1.96 | 1.03, 1.04 |
| one lost | 1.28 | 1.06, 1.04 |
| all different | 1.49 | 1.04, 1.03 |

## Jitter, which this doesn't cure

On 16 real hosts with two rows each, speeds moved by 10 to 30% from step to step. With a median of five samples, rank 0 chased that.
It now keeps 15, and judges stages by their mean step under the jitter that it measures. Simulated for 50 steps with 12% of
independent jitter, and 1 s for each change:

| | Even | Five samples | Changes | Now | Changes |
|---|--:|--:|--:|--:|--:|
| the measured speeds, 30 rows | 1.37 | 1.31 | 19 | 1.30 | 1 |
| the measured speeds, 64 rows | 1.38 | 1.29 | 20 | 1.26 | 2 |
| one at half speed | 2.03 | 1.30 | 24 | 1.26 | 2 |
| one lost | 1.38 | 1.27 | 22 | 1.26 | 4 |

With 5% of jitter the old rule was up to 1% faster, and with jitter that lasts some steps they tie. The slowest of 16 such hosts is 1.24
times the median, so no split made before the step can do much better. Going further needs a split that changes during the step, and so
a giver with work that it hasn't begun, which two rows in one pass don't leave. `plan` was short for the same reason, and now has a jitter term.

[A later entry](beyond-the-slowest-host.md) has what real hosts showed, and simulations of splits that change during a step.

## Why it was removed

The simulations above were far too kind. On 16 real hosts, handing layers over added about 4 s to a step, which was all that it had gained. On 64, the 2B model
kept 58% of its hosts' summed solo rates with 180 rows, and 31% with 63, where it can't move anything. A split made before the step doesn't cure jitter,
and a host's second gradient doesn't fit on its link. Integer sums, which this entry rejected for their overflows, cure both once their scale follows the
running root mean square.

Sums by the tree are now balanced by whole rows. With the mechanism went the cuts, the search, the event simulation of a step and the long ring for a replica's second subtree.
`layout/timing.py` is a closed formula, and the balancer tries three assignments. It no longer undoes an assignment that turns out slower than predicted, since
that guarded against the simulation's errors on pipelines. Of two hosts with equal quotas the faster now gets the larger subtree, where the lower number did.

These are **simulated** steps of the real balancer on 64 hosts, in seconds: means of five draws of steps 3 to 12. The hosts replay measured speeds around 10 s a row, each subtree costs
4 s of compute, and the link is 0.3 GB/s. The simulation shares its formula for the link with the balancer.

| | Even | Balanced | Balanced, on times with those 4 s taken off |
|---|--:|--:|--:|
| 180 rows | 44.4 | 39.4 | 39.6 |
| the same, with one host 1.7 and one 1.4 times as slow | 61.4 | 40.9 | 41.1 |
| 63 rows | 18.4 | 18.1 | 18.1 |
| the same, with those two hosts | 23.5 | 19.0 | 19.3 |

A host with fewer rows looks slower, since its traffic costs as much. We expected that to keep rows from the hosts that happened to begin with few. The last column says that it doesn't matter, so it isn't corrected.
