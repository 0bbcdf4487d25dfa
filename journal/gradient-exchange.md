# How gradients reach their owners

**Decision:** every host sends its merged subtrees straight to each owner, one bucket at a time,
from a second thread while backward runs. On one host, finished buckets pass through a small ring.
The ring has since gone between hosts too: see [sharded gradients](sharded-gradients.md).

## Direct, butterfly or ring

All three can keep the tree, and `experiments/exchange_patterns.py` builds them on the library's
sockets and checks that their bytes are equal. Each host is one process on loopback, on an otherwise
idle 32-vCPU AMD EPYC machine; the batch has 64 leaves; times are medians of 8 rounds. Bytes are the
busiest host's, over the least possible.

| Hosts | Bucket | Direct | Butterfly | Ring |
|--:|--:|---|---|---|
| 8 | 16 MB | **14.0 ms**, 1.00x | 21.1 ms, 1.00x | 35.0 ms, 2.57x |
| 15 | 16 MB | **29.2 ms**, 2.00x | 47.0 ms, 2.00x | 98.8 ms, 6.36x |
| 16 | 16 MB | **22.0 ms**, 1.00x | 34.8 ms, 1.00x | 74.2 ms, 3.67x |
| 16 | 256 KB | 2.7 ms | **2.2 ms** | 6.3 ms |
| 32 | 256 KB | 4.5 ms | **3.3 ms** | 14.0 ms |

- The ring can't add a neighbour's value unless it is the tree's sibling, so a part carries a stack
  of subtrees round, and the bytes grow with the logarithm of the hosts.
- The butterfly sends 5 messages where direct sends 31, and wins once messages fall to 16 KB.
  So buckets are sized to give each owner 256 KB. Only a model too small for its cluster is left in
  the butterfly's range, and it loses about a millisecond there.
- In the butterfly every round waits for a partner, so one late host holds up the forwarding of
  others' data. With direct sends, a host that finishes early is done with its link early.

This was not repeated with added latency. That should favour direct, which has one round.

For each owner, every other host has one **relay**: the rank in the owner's position in the same
column. That one rule covers unequal hosts and TP groups that span hosts, and between equal hosts it
gives one peer a host. `tests/parallel/test_estimates.py` checks the count of connections, and that
real bytes are within 5% of ZeRO's minimum.

## A thread, not polling

Merging could be polled from the sink between layers. But then a rank that is blocked in a TP
collective merges nothing, and its partner may be waiting for ring space that needs that merge: a
deadlock. A thread that walks the buckets in order can block freely, and reads top to bottom. It
sends every bucket as soon as the host has written it, and finishes its own only when their parts
have come, so that a late peer never delays a send.

## The ring

A replica whose subtree is one micro-batch has a finished gradient the moment it is written, and
owners have read it milliseconds later. So it needs room for four buckets, not for the model.
Model M in bf16, 16 replicas, the same idle machine, one run each (`experiments/step_phases.py`):

| | Step | Merging, a rank | All ranks' PSS |
|---|--:|--:|--:|
| A whole gradient for each replica | 11.77 s | 137 ms | 18,292 MiB |
| The ring | 11.82 s | 122 ms | 14,005 MiB |

The guess was that the ring would also make merging much faster, by staying in cache. It doesn't:
sixteen rings are far larger than the cache. Its size is set by the output layer, which is one use.
Between hosts there is no ring, since a slow link would then stall backward.

## What is left outside the passes

CPU time for each rank, from the same runs, with 16 ranks at TP 1:

| | Passes | Merge and norm | Update | Digest and checksums |
|---|--:|--:|--:|--:|
| S, fp32 | 562 ms | 9.1 ms | 1.2 ms | 2.6 ms |
| S, bf16 | 558 ms | 7.9 ms | 1.3 ms | 2.4 ms |
| M, bf16 | 9,903 ms | 122 ms | 26 ms | 56 ms |

That is 2.0 to 2.3% in all, and under 0.6% for hashing. The larger loss was waiting: a step took 19
to 25% longer than the mean rank's passes, with or without the ring, since it ends with the slowest
vCPU. With two to four leaves a replica, moving whole leaves can't even that out.

## Known limit

Only the last pass of a step finishes its final subtree, so those transfers hide behind one backward and one
forward pass. A replica therefore runs its largest subtree last, and the layout counts what is left
exposed when it chooses the micro-batch.
