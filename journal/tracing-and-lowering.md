# From a user's model to kernel calls

## The problem

A user's `forward` must give the same bits on any number of ranks, with any micro-batch size, and
must not cost Python time in every step. With an eager autograd, the user's code would see a rank's
own shapes, and one `x.shape[0]` in a formula would make a value depend on the layout.

So the model runs once, on tensors with global shapes and no values. Each rank lowers that tape to
a list of kernel calls that are bound to one arena. An eager version was not built.

Probes on one core of a shared machine, in bf16, with one sequence:

| | Model S | Model M |
|---|--:|--:|
| Calls in a pass, forward and backward | 202 | 582 |
| Tracing | 5 ms | 22 ms |
| Lowering, planning and binding | 8 ms | 26-34 ms |
| A pass | 41 ms | 1.6-1.8 s |
| Activations | 17 MiB | 228 MiB |
| The same with recomputation | 7.5 MiB | 83 MiB |

On M, products took 90% of a pass and attention 7%, which leaves little for more fusion to gain.

## Every value has an axis of leaves

The hard case was a tensor that is computed from parameters alone, such as `1 + gain` or
`exp(log_scale)`. Its gradient is a sum over the batch, and a rank has only part of that sum. Taking
the chain rule on the part would round differently for each micro-batch size.

| Option | Verdict |
|---|---|
| Refuse functions of parameters | Rules out Gemma's norm, learned temperatures and weight penalties |
| Ship the partial sum, and finish backward on the owner | Puts model arithmetic and more collectives into the optimizer step |
| Keep every gradient leaf by leaf until it reaches a parameter | Chosen |

In the lowering, every value has a first axis over the micro-batch's leaves, with stride 0 for
parameters and constants. No operation then has a special case, and the tree over the batch is taken
in one place. Linear layers, norms and embeddings skip the copy for each leaf, by handing over a call
that takes the tree itself. The cost is that a large computed weight is computed once a leaf.

Having every call in a list later let [a TP group share its activations](tp-inside-a-host.md) with
almost no change to the operations.

## Siblings fuse by themselves

The input gradients of query, key and value must be one product, or TP changes the order of their
sum. A fused layer in the API would make users interleave weights by grain slice, and nothing would
stop three separate layers from being wrong. Instead a column-parallel layer hands back its `dy` and
weight, and the product is made when backward reaches the tensor that they share.

## Gather, don't refuse

The first plan refused a softmax or norm over a split axis. But a gather is always exact, so tracing
inserts one, and the only refusals left are for mixing rows of the batch and asking for a value. A
padded vocabulary is gathered before any elementwise work, since `1 / 0` in the padding would put a
NaN into the input's gradient. That makes soft-capped logits slower under TP than they need be.

## Fusion is a pass over the calls

Operations emit plain calls, and mark the arguments that they would round anyway. Three passes then
drop unused calls, hand additions to the call that made one term, and store a buffer as bfloat16 if
all who touch it round it. Recomputation only emits a block's forward calls again: the first
activations then have no reader, and the planner frees them. A test turns the passes off and
compares bytes.

The outputs of norms and activations are never kept. Backward keeps their inputs anyway, and makes
them again just before the weight's gradient. That took M from 330 to 246 MiB in fp32 and from 266 to
228 in bf16, and its cost in time was lost in the noise.

The gate and up projections stay float32 in bf16, though they are over half of a block's saved
bytes. Rounding them would add an exception to "only matrix operands are rounded", and the two
kernels that read them take 1% of a pass on M.

## The output layer in pieces

`journal/experiments/logits_in_pieces.py` times the output layer's forward product and the loss with
its gradient, for one sequence in bf16. These are probes on one core of a shared machine:

| Pieces | S (256 tokens) | M (512) | GPT-2 (1,024) |
|---|--:|--:|--:|
| 1 | 3.8 ms, 6 MiB | 143 ms, 94 MiB | 468 ms, 295 MiB |
| 2 | 4.2 ms, 4 MiB | 143 ms, 62 MiB | 457 ms, 196 MiB |
| 4 | 4.5 ms, 3 MiB | 155 ms, 47 MiB | 467 ms, 147 MiB |
| 16 | 7.7 ms, 2 MiB | 182 ms, 35 MiB | 519 ms, 110 MiB |

The guess was that pieces small enough for the cache would be faster. They are slower, because the
weight is packed again for each, and the softmax was under 1% of a pass to begin with. Pieces of 256
rows or more are free, so those are used, for their memory. The bfloat16 gradient of all the logits
is still held, as the weight's gradient is one chain through a whole sequence. In fp32 the logits
are overwritten in place, and pieces save nothing.

## Decoding from the training graph

Tracing `model.logits` again for each length would need the user's code wherever text is generated.
The decoder instead checks that only causal attention looks across positions, and lowers the stored
graph with another length. Its logits equal training's because it is the same list of kernels.
