# Reading PyTorch's operations whole

A sweep of 596 idioms found 58 that `from_torch` trained differently from PyTorch, in silence. Those that came from
reading single operations had five causes. Each got one mechanism. The [check of every import](import-check.md) catches what is left.

**Ignored arguments.** A rule read the arguments that it knew, so `scatter(reduce="add")` trained as a plain scatter. A table of
the arguments that each rule handles could drift from the rules, so it wasn't built. Instead a call notes what its rule reads, and any
other argument that differs from its default in the ATen schema is refused. The patterns look at calls without translating them, so the reader
first rewrites what they could overlook: `dtype=` becomes a cast, `rounding_mode=` another operation, and `out=` a write.
`l1_loss(weight=)` and the gradient of `cosine_similarity` with a large `eps` are lost inside PyTorch, before the reader. Only the check sees those.

**Gradients that are off.** The reader followed export's `set_grad_enabled` regions and detached every result in them. Export has no such
region for `inference_mode`, and it renames a tensor after a cast that returns the tensor itself, which froze all earlier layers. The detached
integers of transformers' masks no longer folded, either. Now the capture asks autograd at each function, and detaches only the operands that have a
gradient. Linear layers, embeddings and layer norms have their results detached instead, so that they keep their kernels and splits.

**Aliases.** Views were known from a list. Now any result whose storage is an input's is tied to that input. If the view isn't one that the
reader can invert, a write through it is refused, and so is a read after its input has changed.

**Finite masks.** A query that sees only padding gets 0 from the kernel. With a finite penalty, PyTorch gives it a mean of the values, over keys that
depend on how the penalties were added up: GPT-Neo adds two, and they overflow. So a finite penalty with a mask from the data is computed as
written, which stores every score, as eager PyTorch does. Masks of bools or of minus infinity, and all fixed masks, still reach the kernel.

**Weighted means.** `(values * weights).sum() / weights.sum()` needs a divisor that isn't a count. Metrics are already added exactly, in the all-reduce
that comes before the update, so the weights' sum travels as one, and no collective is new. The field that marks it is left out of
other graphs, which keep their bytes. A mask of bools still divides by its count.

**Memory.** Folding kept each step of a causal mask, 13 bytes for each pair of positions. A large result is now worked out in blocks of
rows, and kept as a strided view if its diagonals are constant. A tiny Llama's `Job` adds 8 MiB at 4,096 tokens and 13 MiB at 8,192.
The first comparison of two ranges still takes quadratic time.
