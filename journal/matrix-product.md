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
its forward products lost up to 8% on Zen 4.

The guess was that Zen 3, with 512 KiB of that cache, would want smaller blocks. It prefers larger.
GFLOP/s a core for a pass in fp32, on 16 cores of a noisy virtual machine, in three runs:

| Block of B | S | M, two layers |
|---|--:|--:|
| 256 KiB | 55.1, 55.9, 58.3 | 57.0, 62.9, 71.1 |
| 384 KiB, as it was | 53.6, 55.4, 55.6 | 59.8, 61.5, 71.4 |
| 512 KiB, as it is now | 55.5, 56.5, 59.0 | 63.8, 65.1, 73.8 |
| 768 KiB | 55.6, 56.1, 59.0 | 65.5, 65.2, 75.2 |
| 192 KiB, in chunks of 256 words | 53.8, 57.8, 60.9 | 60.8, 63.3, 74.3 |

Prefetching outputs into the first-level cache, and a cheaper bfloat16 store, changed nothing.

## A second round

Each kernel call of a real pass was timed, with the variants taking turns, on one core and on 16.
Two builds of the same code differ by up to 1%. Leaving out all packing and all writing of outputs,
which gives wrong results, made the products of S 10% faster on 16 cores, and those of one layer of
the 1B model 12%. That is all there is to gain.

**A store costs multiply-adds.** Loops of 16 VDPBF16PS a step, on Zen 4:

| Beside them | GFLOP/s |
|---|--:|
| nothing | 236 |
| four additions, or four logical operations, a step | 234, 232 |
| 16 stores after every 16 steps | 210 |
| the same stores, one a step | 217 |
| a rotation of each word of A, which would let A go unpacked | 157; 185 with a tile of 6 by 4 |

So spreading stores out hardly hides them, and only having fewer helps. A leaf whose sibling comes
next now keeps six of its eight rows in registers. With leaves of 16, weight gradients take 12% less
time, and a pass of `short.toml` 4% less. S gains under 1%. Asking the compiler to hold all eight rows
made S's products 3% slower, and AVX2's 48%.

**Stacks that wait between chunks** have left the cache. Prefetching the next tile's took 3.5% off
the 1B model's products with many leaves.

**Little else paid.** The time of a pass's products in bf16 on 16 cores, over the old code's:

| | S | 1B, one layer |
|---|--:|--:|
| outputs stored straight from registers | 0.995-1.004 | 1.004 |
| that, and rows of A copied without a transposition | 1.004 | 1.000 |
| those, with no prefetch of outputs | 1.024 | 1.007 |
| those, with non-temporal stores for large outputs | 1.016 | 0.987 |
| the first two, and a queue of the next blocks' lines, prefetched inside the tile's loop | 0.983 | 1.038 |
| chunks of 512 words; of 2,048 | 1.006; 0.999 | 1.027; 0.993 |
| a block of B of 512 KiB; of 768 | 0.995; 0.990 | 0.988; 1.006 |
| a block of A a quarter as large | 1.005 | 1.032 |

The queue is `experiments/prefetch-queue.patch`, against the commit "Keep tokenizers below 1.0". The
guess was that prefetches spread through the loop would be free. But the instruction after the prefetch
had 7% of the loop's samples, where others had 1.5%.

Under TP 8, `convert` copies into memory that other cores last read, at 3.4 GB/s. PREFETCHW changed
nothing. Non-temporal stores took it from 7.6 to 3.3 ms of a step of about 220, but no gain showed in
the step, and they would be wrong for its other callers.

## What is left

With the changes to [attention](attention-and-softmax.md) and [activations](what-went-into-c.md), the
round took this much off one core's pass:

| | S | `short` | `long` | `classifier` | 1B, one layer | M, three layers |
|---|--:|--:|--:|--:|--:|--:|
| bf16 | 2.4% | 6.1% | 4.4% | 2.5% | 0.6% | |
| fp32 | 1.1% | | | | | 0.7% |
| fp32 with AVX2 | 2.1% | | | | | 2.1% |

In a bf16 pass of S on one core, the products take 84% of the time, at 90% of the instruction peak.
Attention takes 9%, and the row kernels 5%. Those read about 30 GB/s, as fast as the core can, and
software prefetch didn't help them.
