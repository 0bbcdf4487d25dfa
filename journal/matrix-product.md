# The matrix product

Figures are probes on a shared Zen 4 machine. Its speed drifted by up to half, so variants were
loaded into one process and timed in turns on the same buffers. Only figures in one row compare.

## The problem

Products are three quarters of a step. Their order is fixed: one chain for each leaf, then the tree.
They must run near the peak in three layouts, with leaves as short as 32.

## The design

A tile is 8 rows by 2 vectors (6 by 2 on AVX2). It keeps a small stack and follows the merge schedule
itself. Both operands are packed on every call, and packing also rounds to bfloat16 and swaps each
pair into the order that VDPBF16PS adds. Swapping pairs in the *canonical* order would have let one
operand go unpacked. It was not taken: all packing of that operand is 3 to 4% of a step of S, and
the order would have depended on where slices start.

Weights are not packed ahead of time. Packing the right operand, of which weights are two thirds, is
about 2% of a step, and a packed copy would depend on the instruction set.

## What helped

**Small whole blocks and prefetch in packing.** The first version packed one vector at a time with
edge tests. Share of the peak, on a busy machine:

| | First | Blocks and prefetch |
|---|--:|--:|
| S, head, weight gradient, fp32 | 60% | 68% |
| M, MLP, input gradient, bf16 | 62% | 70% |

**Using weights as they are read,** for up to 16 rows. Packing first held generation to 14 GB/s where
the core could read 25. The guess was that software prefetch was the limit. A separate loop with the
same prefetch reached 26, so the cost was the packing's stores and a second pass that overlapped no
reads. Milliseconds for one row by 576 x 49,152 weights:

| | Packed | Used as read |
|---|--:|--:|
| fp32, `[out, in]` | 5.0 | 3.3 |
| fp32, `[in, out]` | 7.6 | 4.8 |
| bf16, `[out, in]` | 3.7 | 2.0 |
| bf16, `[in, out]` | 3.6 | 1.5 |

The first attempt at this was *slower* than packing (4.8 against 3.8 ms). GCC kept a pointer for each
of 32 rows on the stack. Hiding the pointer from it, and reading 16 rows at a time, fixed that. On
AVX2 the thin path lost at 16 rows (35 against 25 ms), so there it stops at 4.

## What did not

**Overlapping packing with arithmetic** (`experiments/overlapped-packing.patch`, against the commit
that added it). It prefetches the next block between tiles, and writes outputs straight from
registers. The estimate was a gain of 4%. GFLOP/s for a whole pass in bf16:

| | Kept | Overlapped, five variants |
|---|--:|--:|
| S | 164 | 160-163 |
| M, two layers | 176 | 174-178 |

**Block sizes** (`experiments/block_sizes.py`). They hardly matter. With AVX2, a block of B three
times as large, which overflows the second-level cache, cost 1 to 2%. Halving the blocks for
processors with a small cache was committed and then taken back: it cut M's sums of 768 in two, and
its forward products lost up to 8% on Zen 4. The experiment has not been run on a processor with a
small cache.

Prefetching outputs into the first-level cache, and a cheaper bfloat16 store, changed nothing.

## What is left

In a bf16 pass of S, the tiles take 74% of the time and run at about the instruction peak. Packing
takes 6%, writing outputs 2 to 3%, attention 9% and the row kernels 5 to 6%.

A leaf ends with 16 stores, which hold up Zen 4 for about a tenth of a leaf of 32 in bf16. Keeping
the left sibling in registers would need 35 of the 32.
