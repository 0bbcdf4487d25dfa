# The order of a mixture

A rank must find the row at any position without the ones before it, and each source must give every row once an epoch.
That needs the number of earlier positions that went to the same source. Only the last option was built.

| Option | Why not |
|---|---|
| Draw each position's source at random | The count needs every earlier draw, and a batch's mix is noisy. |
| Pick the source that is furthest behind, as Megatron does | It is sequential, so it needs a table as long as the run. |
| Shuffle blocks with fixed counts, as Levanter does | Weights are rounded to the block, and can change only at its edges. |
| Divide positions down a binary tree of the sources, by rounding | Chosen: exact ratios, any position in O(log sources), and no state. |

The pattern of sources is regular, and the rows within each are shuffled. Gradients are summed over the whole batch, so the pattern within it doesn't matter.

Weights change at steps, but the order is by position, and a fork may change the batch. So a fork stores where its
phase began and each source's count then. Counts are by fingerprint, not name: a renamed source goes on, a replaced one starts
afresh, and a plain run can be forked into a mixture that goes on through its data.
