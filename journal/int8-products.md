# The int8 product: quantizing while packing, and packing once

[The scheme](int8-scheme.md) decides the bits. This is how the kernel got its speed. A Zen 5 core's peak is about 800 GOP/s for
VPDPBUSD, and half that for VDPBF16PS. Unless it says otherwise, every figure is from a busy Zen 5 machine, on which the same
product moved by 20% from minute to minute. Variants were timed in turns, in one process, on operands too large for the cache.

## One more mode of the same product

A block becomes one stretch of the existing product's schedule, so the tree, the addends, the chunks and the threads are shared
with the other precisions.

- **Lanes run across lines.** A block first goes through the bf16 packing, which already transposes and prefetches. The rotation is
  then additions of whole vectors, and each lane has its own maximum, so there is no shuffle and no reduction across lanes.
- **Rounding is one FMA** with 1.5 * 2^23 + 128, which also adds VPDPBUSD's offset. Three shifts and XORs make a word of four.
- **The offset's correction** is where the integer sums start, so it costs the tile nothing.
- **AVX2 multiplies 16-bit integers.** VPMADDUBSW saturates on these values, and the way round that, by signs, has as many
  instructions and needs two more registers than there are. With four rows it fits. It was [timed later](#avx2), and lost.

| GOP/s, packing included | bf16 | int8 |
|---|--:|--:|
| 2048 x 896 x 2560 | 370 | 556 |
| 2048 x 448 x 2560 | 364 | 522 |
| 160 x 2560 x 2048 | 316 | 428 |
| 1024 x 256 x 688, in leaves of 43 padded to 48 | 250 | 267 |
| 1024 x 256 x 512, in leaves of 32 | 356 | 414 |
| three products with a side of 448, AVX-512 without VNNI | 171-190 | 247-293 |
| the same with AVX2, on an idle Zen 3 | 90-93 | 115-131 |

Leaves of 43 barely gain. A leaf of 16 would have four dot products for each conversion, multiplication, FMA and store, so products whose
leaves are under 32 stay in bf16. That limit was reasoned from the rows above; leaves of 16 were not timed in int8.

## Packing once

Packing and quantizing take 0.3 ns a value, as long as multiplying it by about 100 columns. At TP 16 every rank packed all of a layer's input
for each of five products, with 40 to 448 columns, and again for their weight gradients. Work stealing repacks the uncut operand
for each run of steps too. So `kernels.pack` now writes panels that products read as they are, and the `pack_once` pass has the ranks divide it.

| Two layers of the 2B model, TP 4 on four cores | Off | On |
|---|--:|--:|
| profile samples in packing and the epilogue, int8 | 5,003 | 1,170 |
| seconds a step in int8, three runs | 2.16, 2.36, 2.41 | 1.63, 1.70, 1.71 |
| in bf16 | 2.54, 2.78, 2.83 | 2.26, 2.45, 2.79 |
| model S with no TP, in int8 | 0.165, 0.166, 0.171 | 0.157, 0.170, 0.172 |

S gains nothing that these runs can show. Neither did the 2B layers at TP 16 on Zen 3, where AVX2's six-row tile then left only the right
operand packed, and runs differed by 30%. Activations take 2 to 6% more memory on the 2B model, and 10 to 12% more on M.

**A wrong guess:** that the hardware would prefetch panels that are read in order. With both operands packed, bf16 was *slower* than when it
packed them itself. Now each tile asks for a share of the next panel of A, and the last tiles for the next block of B:

| GOP/s, both operands packed | bf16 before | after | int8 before | after |
|---|--:|--:|--:|--:|
| 2048 x 448 x 2560 | 295 | 333 | 523 | 615 |
| 448 x 2560 x 2048 | 322 | 353 | 629 | 661 |
| 2048 x 160 x 2560 | 285 | 357 | 503 | 608 |
| 512 x 640 x 7168, 16 leaves | 296 | 345 | 465 | 539 |
| 2048 x 2560 x 448 | 297 | 328 | 516 | 555 |

Blocks of B of 256, 384 and 512 KiB were within the noise of each other. Products that pack for themselves, and fp32, didn't change.

## Near the tile's own limit

The guess was that packing, and weights above all, held whole steps back. Timing every call of a step (`experiments/call_times.py`) said otherwise.
For two layers of the 2B model at TP 8, a rank spent 1,188 ms in int8 products, 1,149 in the bf16 output layer, 242 in attention and 97 in packing.

**The roofline.** These vCPUs are hyperthreads, and the peak of one moves between 500 and 800 GOP/s with its sibling's load. So a loop of VPDPBUSD ran before
and after each timed call, and the figures here are shares of that. A block of 128 costs a multiplication and an FMA for each 32 dot products, on the same two units,
so 94% is the most. A tile with its operands in cache reached 85 to 89% on a core of its own, and 71 to 78% beside a busy sibling. In steps, the products had 70%.
The output layer had 80%, and 87 to 92% when timed alone, so it has little left to give.

Two things were wrong:

- **Stacks in main memory.** With several chunks, every tile worked on a stack of its own, so even levels that lived for one leaf missed the cache.
  Now all tiles use one stack, and copy in and out only the levels that wait for another chunk. Chunks end with whole subtrees, so those are one or two.
- **Every sum was stored after every block.** Five of a tile's eight rows now stay in registers through a leaf. By itself, in a loop on cached operands,
  that gained 5% on a core of its own and 2% beside a sibling. With six, GCC spills. So it did when the count of rows came from a struct, which cost leaves of 32 a fifth of their speed.

The epilogue now also has a path for whole tiles. It wasn't timed apart from those two.

| Share of the peak, both operands packed | Before | After | With chunks of 1,280 words, as kept |
|---|--:|--:|--:|
| 2048 x 448 x 2560 | 77% | 81% | 81% |
| 448 x 2560 x 2048 | 76% | 80% | 79% |
| 512 x 640 x 14336, 16 leaves | 71% | 77% | 79% |
| 512 x 640 x 7168, 16 leaves | 66% | 75% | 75% |
| 512 x 640 x 3840, 16 leaves of 160, 40 and 40 | 49% | 65% | 67% |
| 2048 x 768 x 1024, two leaves, packing included | 56% | 60% | 61% |

**Packing read a block and then quantized it, in turns.** Now the rotation prefetches the next block. From memory, a value takes about 13% less time. The largest magnitude takes half
as many instructions, which together with a first stage by VDPBF16PS (not kept) gained 5% on cached operands.

In whole steps on four or eight ranks, with the old and the new kernel taking turns call by call and no stealing:

| A rank's ms in a step | int8 products, before | after | `pack`, before | after |
|---|--:|--:|--:|--:|
| two layers of the 2B model, TP 8, in a very noisy minute | 708 | 608 | 63 | 54 |
| the same at TP 4 | 1,138 | 1,046 | 66 | 56 |
| three layers of the 1B model, TP 4 | 521 | 495 | 31 | 28 |
| M, no TP | 1,247 | 1,169 | 87 | 74 |

bf16 gained nothing: 1,643 and 1,644 ms for the 2B layers at TP 4. The output layer in those four runs took between 4% less and 10% more. Timed alone, its products were within 2% of the old ones.

| Tried | Result |
|---|---|
| VPMADDWD beside VPDPBUSD, in the hope that it has a unit of its own | 25% more products took 60% longer |
| tiles of 6 x 4, 8 x 3 and 12 x 2 vectors | 6 x 4 gained 5 to 8% beside a busy sibling, but was 3% behind held rows without one, and wastes more on 40 and 160 columns |
| B's panel in the first-level cache, with A passing by | 0 to 3% |
| blocks of B of 256 and 640 KiB; chunks of 700 words | none better, some 5% worse |
| non-temporal stores; prefetching outputs earlier, or into the first level, or not at all | within 2% |
| in bf16, one prefetch for four words | none |
| the rotation's first stage by VDPBF16PS | at most 5% of packing, and it would flush subnormals |
| its subtractions on the FMA units | none |

The benchmarks' own peak was too low for bf16: 12 chains of VDPBF16PS reached 358 GOP/s at best, and 24 reached 390. Shares of the peak that were measured
on Zen 5 before this can be up to 8% too high.

## AVX2

Its tile of six rows didn't divide a row of panels, so every rank quantized all of a left operand for each product. Integer additions have no latency to hide, so the int8 tile
now has four rows, and prefetches. `experiments/avx2_tiles.c`, on an idle Zen 3:

| Tile | GOP/s |
|---|--:|
| 6 x 2, 16 bits a value | 148 |
| 4 x 2, as kept | 142 |
| 4 x 2, with B in 8 bits | 145 |
| 4 x 2, VPMADDUBSW and signs | 133 |

The tile lost 4%, and the step gained. Two layers of the 2B model with a vocabulary of 8,000, on one row at TP 16, took 1.74 s (1.64 to 1.77) on 16 cores of that machine.
Before this and the last section's changes they took 1.99 s (1.87 to 2.16), with the same digest. B in 8 bits would halve what a decoder reads, but needs panels of another size on each side. It wasn't built.

## Generation

With one row, quantizing the weights is all of the work, so a decoder keeps their panels. One token of a 180M model, on four threads:

| ms | bf16 | int8, quantizing each time | int8, once |
|---|--:|--:|--:|
| one prompt | 12.9 | 23.0 | 7.4 |
| 16 prompts | 20.8 | 33.1 | 9.2 |

Measured again later, on SmolLM2-135M, int8 took 26 to 60 ms, and bf16 9. Packing one row of A also made masked loads and prefetches of the 15 lines after it, and those had become slow, probably because
activations had moved next to unmapped pages. Packing now leaves such lines alone. Also, a few rows of tiles asked for only an eighth of the next block of B. Now the first tiles that read a
panel prefetch it themselves, and one token has a tile of one row. On one core:

| GOP/s, 8192 x 2560 weights from memory | Before | After |
|---|--:|--:|
| 1 row | 24 | 49 |
| 4 rows | 66 | 132 |
| 16 rows | 177 | 256 |
| 1 row, AVX2 | 7 | 12 |

| ms for a token of SmolLM2-135M, four threads | bf16 | int8 |
|---|--:|--:|
| one prompt, six runs | 8.9 (8.8-10.1) | 8.2 (6.9-9.1) |
| 16 prompts, four runs | 19.4 (19.2-23.6) | 15.6 (14.5-16.8) |
| one prompt, AVX2, two runs | 12.1, 13.7 | 12.7, 13.6 |
| 16 prompts, AVX2, two runs | 46.6, 45.2 | 34.2, 32.5 |

With one prompt, so small a model gains little: its threads wait between calls for longer than they spend in int8 tiles, and each quantizes the one row in a vector of 16.
AVX2's panels have 16 bits a value, so one prompt gains nothing there.

## Not built

- **Weights quantized once a step for a host.** Forward and backward sum along different axes, so that is two more bytes a parameter: 3.7 GiB for the 2B model.
  A TP group already packs each weight once for each use, which was about 40 ms of a step of 3,500 at TP 8. Replicas with 1,024 tokens each would save an estimated 2.5% of a step.
- **A tile of half the width,** for the 40 columns of a rank's keys at TP 16. By the count of products it would save 0.6%.
- **Keeping activations in 8 bits until backward.** They are still kept in bfloat16, and packed when the weight gradient needs them.
- **AMX.** Blocks are multiples of 16 values, with the sums exact, so it would fit. There was no processor to run it on.
