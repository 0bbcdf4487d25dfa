# The tree, or order-free fixed-point sums

**Decision:** the tree. Fixed point stays an experiment, in `experiments/exchange_patterns.py`.

When the hosts don't divide the batch into subtrees, some host ships two or more values, and the
busiest link sets the step. Rounding each sequence's gradient to a 64-bit integer would make the sum
order-free: every host would ship one value, of twice the size, at any count.

One 16 MB bucket, 64 leaves, one process a host on loopback, on an otherwise idle 32-vCPU AMD EPYC
machine; medians of 8 rounds. Bytes are the busiest host's, over the least possible.

| Hosts | The tree | Fixed point |
|--:|---|---|
| 4 | 8.6 ms, 1.00x | 20.1 ms, 2.00x |
| 7 | 18.5 ms, 2.00x | 25.0 ms, 2.00x |
| 8 | 14.0 ms, 1.00x | 31.3 ms, 2.00x |
| 15 | 29.2 ms, 2.00x | 46.7 ms, 2.00x |
| 16 | 22.0 ms, 1.00x | 48.1 ms, 2.00x |

At these awkward counts, the tree's busiest host sends what every host always sends with fixed point,
and the others send half. With a 256 KB bucket on 31 and 32 hosts the two tie at about 4.5 ms, because
messages and not bytes set the time. The fixed-point side adds with NumPy and the tree in C, so trust
the bytes more than the times.

Fixed point loses twice more:

- Every sequence's gradient must be rounded on its own, outside the matrix product. For a 768 x 256
  weight and four sequences of 256 that took 7.6 to 8.2 ms against 5.9 to 6.1 (a probe on a shared
  machine, rounding with NumPy).
- It needs a scale, fixed before the step, that neither overflows nor flushes small gradients.

The tree is not always at 2x or less: a host whose share is many leaves of an uneven tree can ship
three or more subtrees. `samebits plan` shows the busiest host's traffic.
