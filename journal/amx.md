# The int8 product on AMX

**Decision:** a tile is 32 by 32, and one block is scaled while the next is multiplied. Slices are filled up to 64 values. No bit changed.

All figures are from a virtual Emerald Rapids with GCC 12, whose cores other jobs shared. Sides took turns, and rates are GOP/s by CPU time.
A core has two states, *alone* and *shared*, probably by whether its other thread is busy. They differ by up to 1.6 times, so a gain is the median of the ratios within a turn.

## The problem

The first kernel was written without the hardware. On it, products ran at a fifth of the tile unit's 4,700. The unit idled while its dot products were scaled.
A ragged block went to VPDPBUSD, so slices of 160, 40 and 40 had half the rate of `avx512vnni`. Attention's backward pass didn't use the unit at all.

## The roofline

A block of a tile is 8 multiplications, or 128 cycles. The canonical order then needs a conversion, a product and an FMA for each of 64 vectors: 96 cycles.
It also loads 290 cache lines and stores 128, which is 145 cycles or more. So the limit is the loads and stores, at about 4,100. With both operands in the second-level cache:

| Inner loop | Alone | Shared |
|---|--:|--:|
| no scaling at all | 3,390 | 1,570 |
| a quarter at a time in one register, as an earlier prototype had | 2,290 | 1,470 |
| that, storing each quarter before the next loads | 2,210 | 1,420 |
| that, with each operand loaded one step early | 2,440 | 1,270 |
| that, with A prefetched to the first level | 2,210 | 1,430 |
| two registers that take turns by quarter | 2,310 | 1,580 |
| those, without clearing registers | 2,330 | 1,210 |
| those, with B loaded a block early and scaling between all steps | 2,400 | 1,680 |
| **two registers for a half of the rows, and one for A** | 2,380 | 1,620 |
| loading A twice, to hold fewer registers | 2,100 | 1,410 |

*Alone* is the 95th percentile of 2,000 turns, and *shared* the 25th. I took the last but one: it is within 4% of the best, and looks only one block ahead.
Only longer blocks can close the rest of the gap, and [they change bits](next-precision.md).

## Whole products

`python -m benchmarks.products OLD NEW`, with 21 turns. A rate is the 92nd percentile. Rows marked * played no part in choosing the design or its sizes.

| Product | 0.6.0 | Now | Gain | `avx512vnni` |
|---|--:|--:|--:|--:|
| 2B up | 1,084 | 1,808 | 1.67 | 609 |
| 2B down | 943 | 1,523 | 1.58 | 591 |
| 2B dx of gate and up | 969 | 1,515 | 1.53 | 596 |
| 2B dx of Q, K and V | 244 | 916 | 3.81 | 496 |
| 2B dx without TP | 752 | 1,348 | 1.79 | 531 |
| 2B dw, and into sums | 1,017, 981 | 1,571, 1,506 | 1.53, 1.54 | 620, 598 |
| M up, and dx | 1,039, 916 | 1,606, 1,271 | 1.58, 1.38 | 616, 588 |
| 1.1B down, and dx of Q, K and V | 669, 453 | 1,274, 784 | 1.91, 1.73 | 585, 442 |
| 9B up, and attention's output | 1,119, 939 | 1,711, 1,276 | 1.51, 1.37 | 623, 573 |
| S dx | 330 | 819 | 2.50 | 480 |
| * odd up, and dx | 594, 492 | 704, 776 | 1.20, 1.56 | 465, 419 |
| * 32 tokens | 672 | 914 | 1.44 | 542 |
| * one token | 39 | 37 | 0.93, and 1.00 in 101 turns | 40 |

The geometric mean is 1.62, where the earlier prototype has 1.59. For `avx512vnni` and `avx2` it is 1.01 and 1.00, with single products from 0.88 to 1.10 in five turns.

Attention's backward pass gains 1.21 times at 512 tokens, and 1.22, 1.15 and 1.34 at 2,048 with heads of 64, 80 and 128. At 8,192 it gains 1.45. About half of it is now outside its products.
`amx` is now a whole build, so it rounds to bfloat16 with the processor's instruction. That made SwiGLU and the norm 1.2 to 1.3 times as fast.

| Steps in `int8-full` on one crowded core, three turns | Gain in CPU time |
|---|---|
| one layer of `layers`, 2,048 classes, one row | 1.57, 1.19, 1.36 |
| three layers of `medium`, 8,192 classes, four rows | 1.17, 1.12, 1.46 |
| two layers of `gpt2`, 8,192 classes, two rows | 0.99, 1.04, 1.53 |

The digests were equal. Nothing was timed against PyTorch, or on many cores.
One comparison of steps on an AMD machine was cut short: 0.6.0 had 10.8 s once, and this kernel's commit 11.1 and 11.6.
Here `avx512bf16` and `avx2` showed no loss in products or attention, in bfloat16 or int8.
It was timed again on Zen 3, in turn, on one layer at TP 4, and no loss showed. With rows of 2,048, 0.6.0 had steps of 5.25, 5.13 and 6.39 s, and the new code 5.76, 5.21 and 6.01.
With rows of 1,024 they were 2.51, 2.90, 2.54 and 2.88, against 2.49, 2.62, 2.37 and 2.66. The best rates of seven products in 31 turns were from 5% lower to 3% higher. Zen 4 and 5 were not to be had.

## Each choice by itself

| Change | Its gain |
|---|---|
| Ask for the next panels evenly through a tile, not first on one list with the outputs | 5%, and 10% where B is packed |
| Ask for one line of the outputs in each eighth, not two | 1% |
| Ask for the next tile's outputs, not this one's | none; kept for tiles of one block |
| Load A, too, with the hint that it isn't reused | 2% |
| A copy of the loop for whole rows, and one more for whole blocks | 2%, and 1% |
| With only A packed, 2,048 rows share each packing of B | 25% on the longest sum, and none elsewhere |

## What failed, and wrong guesses

- I expected one list of addresses to serve all prefetching. It bunches the lines that come from memory, and the tile loads then wait for buffers.
- Chunks of 448, 640 and 2,048 words lost 7%, 1% and 1%. Blocks of B that are 1.5 to 1.75 times as large gained 1 to 2%, but two ranks may share a cache.
- Prefetching the unpacked weights of the next block while multiplying lost 6%, and up to 16%. The code is `experiments/prefetch-unpacked-weights.patch`.
- Spreading attention's prefetches through the eighths lost up to 8%.
- I first stored a block as two halves of 16 lines. But attention uses only the first 32, 64 or 96 words of a block, so no offset may depend on its length.

## The model on real hardware

`amx_model.c` never asks Linux for the tile registers, so a processor with AMX refuses the instructions as any other does. It only runs LDTILECFG itself, and the model reads that from the signal's frame.
So the model's tests run there too. The kernels now need AVX-512 BF16, which every processor with AMX has. Without it, those tests aren't collected.
