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
  instructions and needs two more registers than there are. That one was only counted, not built.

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

S gains nothing that these runs can show. Neither did the 2B layers at TP 16 on Zen 3, where AVX2's six-row tile leaves only the right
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

## Generation

With one row, quantizing the weights is all of the work, so a decoder keeps their panels. One token of a 180M model, on four threads:

| ms | bf16 | int8, quantizing each time | int8, once |
|---|--:|--:|--:|
| one prompt | 12.9 | 23.0 | 7.4 |
| 16 prompts | 20.8 | 33.1 | 9.2 |
| one prompt, AVX2 | 14.2 | | 15.9 |
| 16 prompts, AVX2 | 46.5 | | 27.9 |

AVX2's panels have 16 bits a value, so one prompt gains nothing there.

## Not built

- **Weights quantized once a step for a host.** Forward and backward sum along different axes, so that is two more bytes a parameter. At 0.3 ns a
  value it would save about 6% of the products' time for a micro-batch of 1,024 tokens, and half that at 2,048.
- **Keeping activations in 8 bits until backward.** They are still kept in bfloat16, and packed when the weight gradient needs them.
- **AMX.** Blocks are multiples of 16 values, with the sums exact, so it would fit. There was no processor to run it on.
