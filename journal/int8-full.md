# int8-full: the output layer in integers, and activations in bfloat16

The goal was the 2B model's row 1.2 times as fast as in `int8`. **That was missed:** one layer and the output layer project to 1.06 to 1.09 times.
A layer keeps 101 MiB where it kept 177, and every comparison with bf16 met the bar: 0.5% of its loss from scratch, and 99% of its drop in continued training.

## The problem

In `int8`, the output layer stayed in bf16, since [quantizing it had cost distilgpt2 5% of its drop in loss](int8-scheme.md). It took half of the GPT-2 shape's step.
Of the 177 MiB that a 2B layer kept for a row, 152 were float32: 112 for gate and up, and 40 for the two norms' inputs.
Attention's backward pass, the third change, has [its own entry](integer-attention.md).

## Choosing the roundings

These are simulations in PyTorch, of one batch of 4 rows of 256 tokens, against fp32. A cell has the predictions' KL divergence, and then the relative error of the median
weight matrix's gradient, and of the tied embedding's. Attention is in bf16 throughout.

| | distilgpt2 | SmolLM2-135M |
|---|---|---|
| `int8` | 0.0015, 6.6%, 4.0% | 0.0054, 9.6%, 5.7% |
| the output layer's three products in int8 too | 0.0069, 10.0%, 11.6% | 0.0062, 10.2%, 7.2% |
| with the target's entry exact in both gradients | 0.0069, 7.2%, 11.5% | 0.0062, 9.8%, 7.2% |
| with it exact only in the input's gradient | 0.0069, 7.2%, 11.6% | 0.0062, 9.8%, 7.2% |
| that, with the forward product in bf16 | 0.0015, 6.5%, 4.1% | 0.0054, 9.7%, 5.7% |
| **the fourth row, with the inputs of norms and activations rounded** | 0.0070, 7.0%, 12.1% | 0.0064, 9.7%, 7.4% |
| the fourth row, with the residual stream itself rounded too | 0.0070, 9.7%, 12.0% | 0.0056, 10.0%, 7.5% |
| bf16 products, with the inputs of norms and activations rounded | 0.0010, 3.4%, 3.9% | 0.0002, 2.5%, 1.3% |
| bf16 products, with the residual stream rounded too | 0.0016, 5.6%, 4.1% | 0.0010, 4.1%, 2.2% |

- **The exact entry is only in the input's gradient.** We had planned it for the weight's gradient too. There it would need a sparse addend inside every leaf of the batch's tree, and before
  the rounding of integer sums. It changed nothing that we could measure: that gradient's error comes from the forward product.
- **The entry is the row's largest, and not "the target's".** After a cross-entropy those are the same, since the target's entry is as large as the others together.
  A rule that names the target must recognise the loss, through slices, soft caps, scales and adapters. The peak needs only `dy`. Finding it takes under 1% of the GPT-2 shape's pass, in NumPy, so it got no C kernel.
- **The residual stream stays float32.** Rounding it would halve what a fully recomputed layer keeps, but it raised distilgpt2's median error from 7.0 to 9.7%.
- **Readers round, as products always did.** A norm or an activation asks for a bfloat16 copy. If all readers of a value do, its maker writes bfloat16, and a pass drops the copy.
  So an adapter's sum and a convolution's result gain too, with no rule of their own. `exp`, `sigmoid`, `tanh` and `relu` don't round, since losses and soft caps are written with them.

## Each change by itself

[levers.py](experiments/int8_full/levers.py) gives one thread's processor time for a pass, in milliseconds, with the variants in turn. The Zen 4 machine was very busy,
so a cell has the best and the worst of three. No update is counted, and none of these shapes was tuned to.

| Shape, and rows | `int8` | Output layer | Attention's backward | bf16 activations | `int8-full` | Arena, MiB |
|---|--:|--:|--:|--:|--:|--:|
| one 2B layer with 512 classes, 1 | 3,431-3,464 | 3,307-3,911 | 3,193-3,675 | 3,331-3,923 | 3,158-4,518 | 337 to 233 |
| the same with 32,000, timed once | 9,542 | 6,517 | 8,790 | 8,936 | 6,577 | 523 to 363 |
| `gpt2`, 2 | 1,241-1,537 | 990-1,303 | 1,242-1,294 | 1,249-1,477 | 1,006-1,095 | 172 to 187 |
| `long`, 1 | 504-526 | 470-488 | 480-500 | 499-508 | 454-465 | 109 to 75 |
| `odd`, 8 | 451-458 | 401-414 | 449-457 | 452-458 | 406-456 | 112 to 75 |

- The output layer's products run nearly twice as fast, as the instructions do. With few rows of `gpt2`, their packed operands take more memory than the activations save.
- **Bfloat16 activations save memory, and no time** on one thread. We had hoped for 1 or 2%, but all the row kernels together are under 2% of a 2B layer.
- A 2B row is 26 layers and one output layer. A layer falls from about 3.39 s to 3.15 or 3.25, and the output layer from about 5.7 s to 3.4.
  Over four fifths of what is left is int8 products, which [run at 86% of their instruction's peak](the-targets-row.md). With attention and the output layer free, the row would be only about 1.25 times as fast.

Two further ideas were only worked out on paper. Blocks of 256 would raise the products' limit from 94 to 97% of the peak, and had doubled SmolLM2's divergence.
One level of Strassen's scheme before quantizing mixes tokens, so it could serve only backward. It would save 7% of a row, and give about half of that back in packing and additions.

## How it learns

[The benchmarks](earlier-benchmarks.md#int8-full) have the runs of the product. SmolLM2 is the nearest to the bar, with 99.3% where `int8` had 99.7% on that seed, and its other seeds didn't finish.

### Larger models, simulated

[simulate.py](experiments/int8_full/simulate.py) imitates the roundings in PyTorch, and ran on an H200. **These are not samebits's bits.** The text is the learning corpus,
with [a vocabulary of 150,000](experiments/int8_full/large_vocabulary.py). The models are untied Llamas, trained from scratch with Muon at one untuned rate, on rows of 1,024.
The embedding and the gains don't get integer sums there, and the quanta aren't delayed.

| Held-out loss | 914M: width 1,536, 16 layers; 300 steps of 16 rows | The same for 750 steps | 166M: width 512, 4 layers; 600 steps of 8 rows, three seeds |
|---|--:|--:|--:|
| bf16 | 4.3438 | 3.5141 | 4.5997, 4.5862, 4.5784 |
| `int8-full` | | | 4.6004, 4.5890, 4.5781 |
| `int8`, integer sums | 4.3420 | | |
| `int8-full`, integer sums | 4.3410 | | |
| `int8`, integer sums, the delay | 4.4803 | 3.5787 | |

The precisions and integer sums are within 0.07% of bf16. **The delay is not:** it ends 3.1% higher after 300 steps, and 1.8% higher after 750.
The small model's gap [was gone after 5,000 steps](one-step-late.md#how-it-learns), and this one shrinks, but we couldn't afford to see it close.
The large model saw only 5M and 12M tokens, with one seed. A first try at the last column, with six layers, died of a CUDA error while it shared the GPU.

## What remains

- **The first level of recomputation keeps more than none does** in a Llama: 864 MiB against 736 for a 9B layer and 8,192 tokens, since it keeps the residual in float32 to repeat its sum.
  The higher levels keep what they do in `int8`. A repeated norm could read the rounded copy instead.
  The planner's search took memory to fall with the level, so from a high guess it stopped above the first level although no recomputation fitted. It now tries none as well.
- A dropped prompt's logits come in blocks of 128, and such a pass keeps a second copy of the logits' gradient. So does an output layer with a bias, or with an adapter.
- Values cross between stages in float32.
