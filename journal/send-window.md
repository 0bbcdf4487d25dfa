# One window for all peers

**Decision:** weights and gradients wait in one line for all of a rank's peers, and leave as receipts come
back. Buckets between hosts are cut as fine as a pass's compute pays for. The current figures are in
`benchmarks-of-0.2.0.md`.

## The problem

With the link capped, 16 hosts took 1.3 to 1.5 times their compute, and 64 hosts 1.9 to 2.05 times.
[Two buckets at a time](real-networks.md#weights-go-two-buckets-at-a-time) had helped on eight hosts and hurt on 16.
The kernel's counters gave the cause. On 64 hosts each sent 131 to 137 MB a step where 78 would do, and resent
10,000 to 13,000 segments in a run. Each connection's TCP fills the one queue that they all share.

## Options

`experiments/gather_patterns.py` moves a step's weights and nothing else. These are 16 machines at 250 Mbit/s,
where the bytes need 1.20 s.

| Pattern | Seconds | With 40 ms round trips | With 1% loss |
|---|--:|--:|--:|
| all queued at once | 2.16 | 2.66 | 2.41 |
| in step, two buckets ahead | 1.34 | 1.45 | 2.40 |
| a ring, 2 or 4 ahead | 1.90, 1.27 | | |
| recursive doubling, 2 or 4 ahead | 1.74, 1.26 | | |
| at most 4, 8, 16 or 24 messages unacknowledged | 1.80, 1.38, 1.22, 1.23 | | |
| the same, counted from the oldest | 1.36 | | |
| at most 8 ahead of those that have come | 1.21 | 2.36 | 1.43 |
| credit for each receipt, which expires (`experiments/credit_window.py`) | 1.39 to 1.86; smoothed, 1.27 to 1.37 | | |
| a size that follows receipts' lateness, against each peer's quickest | 1.5 to 2.0 | | |
| the same, against the quickest of all | 1.36 to 1.60 | | |
| **the same, against the kernel's round trip** | **1.22 to 1.24** | **1.35** | **1.47** |

Any fixed count suits one link only: the best of them on this link took twice as long on a distant one. The
chosen window resent nothing. It costs something where there is no problem: on uncapped links it took 1.13 s
against 1.02 s for queuing everything.

Taking the baseline from receipts failed because a peer's first receipt already waits in others' queues. One
host saw 30 ms, let its window grow to 2.4 MB, and overflowed the link.

## The same mistake again, for proxies

A proxy that ends TCP hides the link's length from the kernel. Behind one that added 40 ms, a rank sent 19 MB/s
where it had sent 389. So for a while the baseline was the larger of the kernel's and the quickest receipt less
25 ms. The fairness test then failed, and was changed to let the link fall idle between runs, as it does at a vote.

That hid a real fault, which a review found. With 16 ranks on one simulated link, one got 8 to 12 times the rate
of another, where they had been within a tenth. On a shaped loopback the windows spread threefold, though finishing
times didn't change. Sixteen ranks on a link is the target, and a distant proxy between ranks is not. So the guard
is gone, the test has its first form again, and `docs/guides/cluster.md` states the limit.

## How fine to cut

Nothing hides the first bucket of weights or the last of gradients. On 64 hosts at 250 Mbit/s, a quarter of the
bytes in each bucket took the step from 1.16 to 1.09 times its compute, so that became the rule for every job.

It was judged by the wrong measure on the wrong job. A message takes a core about 0.1 ms, which is counted as
compute and so flatters the ratio. And on loopback, with steps of 0.1 s, it was plainly slower: 0.12 s became 0.16
on 16 hosts, and 0.66 s became 0.92 on 256 (medians of three alternating runs).

Now a pass must have `FLOPS_A_MESSAGE` for each message. The slowest of 64 shared cores is too noisy to compare runs
by, so these are the average host's compute plus the wait beyond the slowest's, in seconds, for each run:

| FLOP a message | Buckets | No cap | 400 Mbit/s |
|---|--:|--:|--:|
| before the window | about 11 | 1.50 + 0.13 | 1.51 + 2.58 |
| 2^28 | 15 | 1.52 + 0.18 | 1.65 + 0.30, 1.65 + 0.23 |
| **2^27** | 29 | 1.55 + 0.14 | 1.67 + 0.19, 1.65 + 0.18 |
| 2^26 | 42 | 1.57 + 0.16 | 1.69 + 0.16, 1.67 + 0.17 |

So on 64 hosts with a free link the window and its buckets cost about 3%, and on a capped one they halve the step.
The target's shape has the most buckets allowed under any of the three.

Receipts were also nearly as many as frames. A large window now asks for 16, which took 16 hosts on loopback from
about 255 frames a step to 205.

Against the code before the window, on loopback with 32 cores (medians of three alternating runs, seconds a step):

| Hosts x ranks | 16 x 1 | 16 x 4 | 16 x 16 | 64 x 4 | 64 x 16 | 256 x 1 | 256 x 4 |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 0.11 | 0.09 | 0.17 | 0.35 | 0.69 | 0.64 | 1.11 |
| now | 0.08 | 0.08 | 0.18 | 0.43 | 0.77 | 0.82 | 1.53 |

So it is still 6 to 38% slower where eight or more ranks share each core, probably because every receipt waits for a
core. Skipping the window on loopback would hide that, and would also take it out of every fault test, so it stays. On 64
real hosts of 16 ranks the median step was 0.63 s, against 0.61 s on another day before the window.

## On more even machines

A first set of runs had the finest buckets for every job, and machines that were all slow: the average host
computed for about 3 s and the slowest for 4.2 s. Their last digests equalled the reference's; earlier steps weren't compared.

| Hosts, at 250 Mbit/s | 2 | 4 | 8 | 16 | 32 | 64 |
|---|--:|--:|--:|--:|--:|--:|
| step / compute, even shares | 1.03, 1.03 | 1.05, 1.04 | 1.05, 1.04 | 1.07, 1.07 | 1.10, 1.09 | 1.09, 1.09 |
| shares free to move | 1.03 | 1.05 | 1.05 | 1.06 | 1.10 | 1.13 |

With transfer at 69% of compute, 64 hosts took 1.15 and 1.16, and 1.11 twice with four times the parameters. Those
are worse than the figures in the docs, where one or two hosts took twice as long as the rest and so gave the others
time. At 10M parameters on 64 equal hosts, the goal of 1.15 should be taken as borderline.

## What is left

Uneven shares still cost on a capped link, as [before](real-networks.md#what-uneven-shares-cost-on-the-link).
And `plan` knows nothing of blocks: at 10M parameters a host of 64 owns about 13, and sending one 64 KB block to
63 peers takes 0.13 s at 250 Mbit/s however the buckets are cut.
