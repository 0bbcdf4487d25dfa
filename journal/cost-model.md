# The cost model in `plan`

**Decision:** `plan` calls the trainer's own layout choice and estimates, and adds only times, from
three rates that the user states. It doesn't time the machine that it runs on, which is usually a
login node or a laptop.

The obvious step time is the larger of compute and transfer. That holds only when a replica makes
one pass. With several, gradients are finished in the last and weights are needed in the first, so
the link hides behind one pass at most. For the 2B model with three rows a host on 10 Gbit/s, the
obvious formula gives 26.6 s and this one 30.2 s. On four separate machines, four
passes gave 1.33x compute where it said 1.34x. Where it said that one pass hides everything, eight
machines left 30% of the link's time exposed, and for a while that was a fitted floor. It turned out to be
[a fault in how weights were sent](real-networks.md). The formula now has no fitted number: weights hide
behind the first forward pass, gradients behind the last backward pass, and a bucket of each behind nothing.

Planning that model showed three things that we had wrong:

- **A batch of 180 is no 12 s step.** A row is 25.5 TFLOP. Three rows on 64 cores at 60 GFLOP/s take
  20 s, or 26.6 s with recomputation. Twelve seconds buy one row in fp32, or up to three in bf16.
- **Slack in rows is not slack on the link.** A batch of 126 is two rows a host on 64 hosts and on 63.
  But its tree has 64 subtrees of that size, so one of 63 hosts sends two gradients: 17.9 GiB against
  10.8. `plan` therefore works the smaller cluster out in full, and doesn't scale the first answer.
- **The store sets the cost of a preemption,** not the time-out. Saves are spaced by their own length,
  so the cost is 5.5 to 9 times the checkpoint's transfer time, plus 19 s.

## Two resolutions

`layout/` times a step twice, from the same `leaf_seconds` and `slowdown`. `rough_seconds`
ranks every candidate layout, so it can't afford each one's buckets and shipped subtrees, and it adds
the overheads that tell layouts apart. `CostModel.replica_seconds` times the one that was chosen, from
a rate that includes those overheads. Ranking by the second would change which layouts are chosen, and
has not been measured.
