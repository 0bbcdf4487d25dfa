# The step digest and the gradient norm: two sums with no order

## The problem

Both are sums over every block, and a rank's blocks are scattered through the model. Model S has 457
blocks, M has 8,017 and the 2B target 132,629. With the tree, nearly every block would be its own
subtree, and all of them would travel to one place at each step.

## The norm

| Option | Result |
|---|---|
| Each owner adds its blocks in float32, then the owners are added | 120,000 log-normal block sums, dealt to 1, 2, 3, 7, 16, 63, 64 and 1,024 owners, gave 8 different totals |
| The tree over blocks | not built: one value for each block to one rank |
| Each block's float32 as an integer count of 2^-149, added as Python integers | 1 total for the same 8 layouts, at 0.44 us a block |

We took the integers. They need no native code and no fixed-width accumulator.

The count of targets is known only after the vote, and the norm is part of the vote. Dividing the
gradients first would have needed a second round between hosts. So the norm is taken of the summed
gradient, and `1 / count` is folded into the clipping factor, which also saves a pass over memory.

## The digest

The first sketch hashed a block's name and index and then its bytes, as one would write it. BLAKE3
hashes many 1 KiB chunks at once only when the input is aligned to them, and a short prefix shifts
everything after it. A probe on one core of a shared Zen 4 machine, three arrays a block, best of 7:

| Elements in a block | Label first | Label last |
|--:|--:|--:|
| 4,096 | 1.9 GB/s | 4.0 GB/s |
| 16,128 (21 rows of 768) | 4.0 GB/s | 4.6 GB/s |
| 16,384 | 4.3 GB/s | 6.1 GB/s |
| 65,536 | 5.7 GB/s | 6.4 GB/s |

So the label goes last, followed by its length so that it can't be confused with data. Blocks of
65,536 would hash a little faster, but S would then have too few for 1,024 ranks to share.

Giving the three arrays one by one had the same fault, unless each was a power of two long. A copy of them end to end is
cheaper than that. Microseconds a block on one Zen 5 core, best of 300:

| Elements in a block | One by one | Copied together |
|--:|--:|--:|
| 16,384 | 31.4 | 32.3 |
| 16,128 (M) | 54.3 | 37.7 |
| 15,360 (the 2B model) | 42.1 | 33.3 |

The whole update of a layer of the 2B model went from 129 to 118 ms a rank. By leaving parts out, about 63 ms of that are BLAKE3, 32 the checksums with
the first read from memory, 12 AdamW and 11 its Python. Prefetching the next blocks from AdamW's loop gained nothing (97.9 against 98.8 ms).
Working out a parameter's rule and rates once a step could save only a part of those 11 ms, so it was left.

## Skipped steps

A skipped step could leave Adam's step count alone, as PyTorch's loss scaler does. Then the count
would be state: one more thing to save, digest and get wrong in a resize. We count every step, so
the schedule and the bias corrections are functions of the step number alone.

## A wrong default

`weight_decay` first had one default, 0.1, for both optimizers. That is usual for AdamW. SGD adds the
decay to the gradient, where 0.1 is a few hundred times the usual value. It showed only when the
table of defaults was written out for the docs. The default now follows the optimizer.
