# The work beside the products: LoRA's packing, the digest and the update

**Decision:** the planner counts frozen weights when it sizes a pass. The digest, the update and Muon stay as they are, since the same bits leave little to gain.
All times are CPU times on a shared Emerald Rapids.

## A quarter of a LoRA step was in the product's driver

It was packing. GCC inlines the packing of B into the driver, so `perf` gave the time to the wrong name. Each pass quantizes every frozen weight twice, at 0.37 ns a value from memory.
With 512 tokens in a pass, multiplying by that value takes only 0.55.

A pass had so few tokens because the planner took its cost from the weights that have gradients. With LoRA those are a hundredth of the model, so more passes looked free, and it chose one row a pass.
It now adds the frozen matrices. For the 1.1B model and rows of 512 it takes two rows a pass, for 0.4 GiB more on one rank.
One layer's step then gained 1.06, 1.24, 0.97, 1.21, 1.03, 1.19, 0.97, 1.13 and 1.22 times, in nine turns on a crowded core. Three turns with four rows a pass showed no more.

Choices for eight ranks moved too, and **those weren't timed.** With four rows it takes TP 8 for TP 4. With 32 it takes TP 1 and two rows a pass, in 17.2 GiB for 11.6. Rows of 2,048 kept their layouts.
Integer sums always take one leaf a pass, so there only `train.leaf_rows` helps.

| Other options | Result |
|---|---|
| Prefetch the next block's weights while multiplying | [6 to 16% slower](amx.md#what-failed-and-wrong-guesses) |
| Shorter chunks, so that wider strips are read | no gain, or up to 11% slower |
| Strips of 256 lines, not 96, for an adapter's gradient | 2% of that product |
| Keep frozen weights packed | Not built. It would save all of the packing, for 2 more bytes a weight. A flip in those panels would last, so they need the working copy's checks. |

The adapters' own products are another 12% of the step. Each reads or writes a whole activation for 32 operations a value, so only fusing them into the layer's product would help.

## The digest

`experiments/update_parts.py` has 3.7 ns a value with Muon and the delay, where BLAKE3 takes 2.8 for as many bytes in one piece. Of a block's 56 us, 47 are hashing, 8 the copy and 1 the output.
Giving the arrays one by one took 60, and aligning the copy gained nothing. By its count of instructions, BLAKE3 can't pass about 7 GB/s here, and it has 5.2.

So our own BLAKE3, reading the arrays where they are, could save a third of the digest at the very most: 3% of a step of two rows, and less of a real one. I didn't write it.

## The update

| ns a value, in cache | Update | Of which quanta | Direction, and the momentum again |
|---|--:|--:|--:|
| AdamW | 1.7 | 0.7 | |
| Muon with the delay | 2.0 | 0.4 | 0.6 and 0.5 |

What a profile calls Python is mostly NumPy's passes. One fused kernel might save 2 ns, where Muon's products take 300. That will matter only once those are [in int8](next-precision.md).

## Muon with the same bits

Seven eighths of its time are in the FMA tile, and packing has most of the rest. Counting half of each symmetric product, it runs at 109 to 120 GOP/s, of a peak of 150 to 170.
TDPBF16PS can't follow one chain. So nothing large is left.
