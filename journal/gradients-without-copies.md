# Gradients without a copy for each slice or leaf

**Problem.** Every gradient is defined leaf by leaf, and was also stored so. Three ordinary idioms
paid for that. No bit of a stored graph may move, so the order of the sums had to stay.

| Idiom | Cause | Change | Activations, MiB |
|---|---|---|---|
| a loop over `x[:, t]`, 16 rows of 128, 512 and 2,048 positions | an array of zeros for each slice, all kept until the sum | add each slice in place | was 258, 4,104 and 65,570, now 4, 16 and 65 |
| a penalty on 0.4M weights, 256 rows (2.8 without it) | the squares and their gradients for each leaf | forward once, backward one leaf at a time | was 786, now 4.8 |
| `x @ weight.T`, the same sizes | one product for each leaf, and then the tree | one product with the batch's leaves, as in `linear` | was 787, now 2.8 |

For the penalty, two other ways were considered and not built. Summing the leaves' scalar gradients
first is cheapest, but rounds differently. Proving from the graph that all leaves have the same scalar
gradient fails under any mask. So the scalars are compared when the step runs, and subtrees whose
leaves all have the commonest one are computed once for each size.

**What is left.** The penalty's tree holds a few arrays of one parameter's size for each level, outside
the planned activations. Leaves with another scalar gradient take a pass each. A product still keeps a
gradient for each leaf if its weight is split or computed, or if a leaf has several matrices.
Planning where buffers go still takes more than linear time: 0.2 s for 512 positions, and 1.7 s for 2,048.
