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

`planning/` times a step twice, from the same `leaf_seconds` and `slowdown`. `rough_seconds`
ranks every candidate layout, so it can't afford each one's buckets and shipped subtrees, and it adds
the overheads that tell layouts apart. `expected_step` times the one that was chosen, from
a rate that includes those overheads. Ranking by the second would change which layouts are chosen, and
has not been measured.

## Against real hosts

Integer sums reuse the tree's formula, with one gradient a host, and each leaf given to whoever would finish it first. With a delay, a step is all the work over
the summed rates, unless the link or the latency of two steps is the limit.

These are the 2B model in int8 on 16 hosts of 8 vCPUs. `plan` got each host's solo rate and a link of 2.4 Gbit/s. One run each, of four to eight steps.

| Spec | Rows | Mean step, s | `plan` before the fit | After | GiB, and `plan`'s |
|---|--:|--:|--:|--:|--:|
| bfloat16 tree, in release 0.2.0 | 45 | 37.8 | 32.7 | 39.8 | 23.1, 24.1 |
| integer sums | 45 | 34.8 | 32.6 | 35.5 | 20.3, 21.4 |
| with Muon and a delay | 45 | 34.4 | 27.5 | 33.1 | 25.7, 26.6 |
| the same | 16 | 19.7; 17.3 once passes made way for the update | 11.5 | 16.4 | 25.7, 26.6 |

The first guess was far too kind to a delay, because it took CPU time that is off the critical path to be small. Three constants now come from those runs' CPU
accounting, so the table is no check of them. A byte costs 13 ns of a core, not 3.5: these runs gave 14.5, half of it the tunnel's, and 0.2.0's gave 10.8.
Muon with the update takes twice what its arithmetic would at int8's training rate. Hosts were 96% busy. The 12% for two ranks a core is from
0.2.0 on 64 hosts. Nothing was fitted to memory.

## A check on 64 hosts

These predictions were written down before the runs' results were known, for equal hosts at the 16 hosts' 8.85 s a row. The 64 hosts turned out to take 8.4 s.
One run each, of one to twelve timed steps. Errors are of `plan` over the measured mean.

| Spec | Rows | Ranks a host | Measured, s | Predicted | At 8.4 s a row | With each host's rate | That, with half the bytes for a sum |
|---|--:|--:|--:|--:|--:|--:|--:|
| bfloat16 tree | 63 | 8 | 20.7 | 18.5, -11% | 17.9, -14% | 18.5, -11% | |
| the same, which ran on 62 hosts for one step | 180 | 8 | 41.2 | 41.5, +1% | 40.8, -1% | | |
| integer sums | 63 | 8 | 17.1 | 16.6, -3% | 16.0, -6% | 16.7, -2% | 15.2, -11% |
| the same | 180 | 8 | not run | 39.4 | 37.7 | 38.2 | 36.9 |
| with Muon and a delay | 63 | 8 | 13.7 | 13.6, -1% | 13.1, -4% | 13.3, -3% | 12.1, -12% |
| the same | 180 | 8 | 27.4 | 30.6, +12% | 29.2, +7% | 29.5, +8% | 28.3, +3% |
| the same, with saves | 63 | 16 | 15.0 | 14.8, -1% | 14.3, -5% | 14.4, -4% | 13.3, -11% |

Every error is within 15%, so **no constant of the step was fitted again.** The tree's three steps at 63 rows took 23.6, 19.2 and 19.4 s.
The delay's 13.7 and 27.4 leave out second steps. With them the means are 14.4 and 28.4, and the errors at 8.4 s a row are -9% and +3%.

**Two errors cancel.** With integer sums a host sent 0.74 bytes a parameter, where `plan` said 1.1, and where 16 hosts had sent 1.0. A quantum follows the whole batch's gradient. So where
rows agree, as synthetic ones do, a host's sum has fewer quanta the more hosts there are. That would also explain why 63 and 180 rows sent alike. But the last column shows that counting the true bytes makes
three predictions of four worse. We take it that much of the 13 ns is spent for each value and frame, and not for each byte. We have no accounting that separates them, and real text
may not agree as well, so the 0.7 bytes stay.

**A restart was wrong.** `plan` allowed 3.7 s for it, and these hosts took 25 to 28 s to load, and 5 to 7 s more in the first step. After a load there are no weights to take differences from, so
the working copies cross each link whole: 4 GB, or 8 with a delay. `plan` now counts that, with no new constant, and says 30 s.

Memory was 0.3 to 1.3 GiB over the median host's in every run. One host of the tree's took 14.8 GiB where `plan` said 13.1, and up to 20.7 with room to move rows.
