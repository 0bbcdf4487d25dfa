# The order of the gated delta rule

## The problem

Qwen3.5 has the gated delta rule in three of every four layers. Written out in the operations that we had, a model of width 512 took 428 s
to reach step 1. It needed an operation of its own, and that operation's order can never change. It had to meet these needs:

- No token's result depends on a later one, even through NaN, and a packed document has the bits that it has alone.
- Generation from a cached state gives training's bits.
- Backward can't keep every state. At Qwen3.5-9B's shape (32 heads of 128 x 128) they are 2 MiB a token and layer.

## The roofline

These are for one token and one layer of that model, forward and backward, on one Zen 4 core. It does 16 float32 multiply-adds a
cycle, so about 50 G a second, and twice and four times as many in bfloat16 and int8.

| | Multiply-adds | At the peak |
|---|--:|--:|
| the layer's linear products | 655 M | 6,500 µs in bf16, 3,300 in int8 |
| a Llama's attention at 8,192 tokens, and at 32,768 | 117 M, 470 M | 1,170 µs, 4,700 |
| the recurrent form in float32: 4 passes of 4 operations on 524,288 elements | 8.4 M | 170 µs |
| the chunked form in bf16, chunks of 32: 3 passes and a part | 7.6 M | 76 µs, and its triangular solves |

So both forms are a few percent of their layer. The goal of twice a Llama's speed at 32,768 tokens is decided by the attention that remains, and not here.

## The probe

`experiments/delta_rule_forms.py`, on one core of a machine that others used too. The best of two or more runs.

| Form | µs a token and layer |
|---|--:|
| recurrent, AVX-512, rows of 8,192: forward and backward | 59 + 189 |
| the same with rows of 32,768 | 60 + 187 |
| the same on AVX2, rows of 8,192 | 69 + 249 |
| only the products of the chunked form, in bf16, chunks of 16, 32 and 64 | 192, 139, 141 |
| the same in float32 | 245, 205, 225 |
| transformers' chunked form in PyTorch, float32, rows of 2,048 | 3,052 |

The chunked rows are calls of our `matmul` on cached operands. They leave out the solves, the decays and all reading of inputs, though a fused kernel would
pack less and skip half of each triangle. I did not build it. At best it would save about 100 to 150 µs of a layer's 4,000 or more.

**The recurrent form won.** It is the definition, so causality and documents need no masks. Decoding is the same loop with one token. The chunked form would have to
cache the unfinished chunk and redo it for each new token, and in bf16 it would round the state. What we give up: where int8 products are much faster than here, as they may be with AMX, the rule's share of a layer grows.

## Backward without states

A state's columns never mix in forward. So a strip of 32 columns (16 KiB) stays in the first-level cache, and each lane has its own chain down the rows.
The gradients of `q` and `k` are sums along the rows, which would cross lanes. But the update is elementwise once each token's `u` is known, so the same bits can be built in the
transposed layout. Backward is then three passes of the forward's loop: the state's gradient, that gradient transposed, and the state transposed.
Forward keeps `v - k @ S` in place of `v`, so this takes no more memory.

Only the log-decay's gradient, `<D, S>`, needs both matrices at once. My first plan was to keep a state every 32 tokens and redo those between into the second-level cache. By my count that
takes another forward pass and 32 KiB of traffic for each strip and token. I didn't build it, because the gradient has a recurrence of its own, from row sums of what the passes already give.

That recurrence doesn't forget its rounding errors, so it restarts from the true `<D, S>` at every 64th token. That keeps 64 KiB for each chunk of one head, or 32 MiB a thread at 32,768 tokens.
It runs from the chunk's end, so tokens after the last target get exactly zero.

Its terms also cancel. The token's own part of the result, `(q . k) u`, has no decay in it, and would swamp the gradient of a head that forgets quickly. So the order adds that part separately, and every term of the recurrence has a decay as a factor.
Relative errors against float64, over 2,048 tokens:

| Mean log-decay | Ours: worst of the other four | Ours: log-decay | transformers: log-decay |
|--:|--:|--:|--:|
| -0.001 | 6.7e-7 | 7.9e-7 | 3.8e-7 |
| -0.1 | 2.2e-7 | 8.8e-7 | 4.9e-7 |
| -10, as transformers initializes many heads | 1.2e-7 | 1.7e-6 | 1.5e-4 |

## Subnormal numbers

Where a prompt is masked, the last layer's `D` only decays. With a decay above one half, the smallest subnormal number rounds to itself, so it would stay for ever, and Intel's processors are very slow on those.
The order flushes both matrices at each chunk's edge. That bounds a stay to 64 tokens, and costs one more sweep in 64.

## Splitting

TP and threads both split by key head, so the value heads that share a key add their gradients inside the kernel, and no rank needs another. A TP degree must divide the key heads.
Attention lifts that limit with a gather, but Qwen3.5 has 16 key heads here, as many as its attention has query heads.

## Left to tune

The kernel runs at about two thirds of the peak. It copies each chunk's rows with no prefetch, and once for each value head that shares them. Neither is part of the order.

## Whole models

`python -m benchmarks.hybrid --ranks 1 --threads 3 --part 4`: four layers with a quarter of each one's heads and MLP, on three Zen 4 cores of a busy machine.
These are tokens a second, forward and backward, from one run of two counted steps, or of one at 32,768.

| Rows | Llama | Hybrid | Ratio | Imported Qwen3.5 | transformers in bf16, eager |
|---|--:|--:|--:|--:|--:|
| 8,192, int8 | 490 | 510 | 1.04 | 478 | |
| 8,192, bf16 | 361 | 389 | 1.08 | | 122 |
| 32,768, int8, recomputing | 230 | 401 | 1.74 | | |

So twice a Llama's speed at 32,768 tokens is missed, and no order of the rule could give it: the rule is about 4% of that step. The linear products and the one attention in four are the rest.

The PyTorch figure is not tuned. It was taken before the benchmark ran the rule in pieces (see below). [A later comparison](architectures-against-pytorch.md) found tuned PyTorch as fast as our bf16 on one core, so "twice tuned PyTorch" is missed.

One pass in int8 at 8,192 took 14.75 s, and the Llama's 14.99:

| Seconds in | Hybrid | Llama |
|---|--:|--:|
| `matmul` and `pack` | 11.72 | 10.66 |
| attention | 1.27 | 3.79 |
| the delta rule, whose 4 key heads divide badly among 3 threads | 0.72 | |
| the convolution | 0.24 | |
| norms, activations, copies and NumPy's products | 0.7 | 0.35 |

The hybrid's products took a second more for as many parameters. I didn't find why; its thin gate layers are the first thing to look at.
The convolution makes a pass over the row for each tap, with no prefetch, though a thread may have only 32 channels. One pass would have the same bits.

## Learning

A small Qwen3.5 in int8 with integer sums ended 0.03% above, 0.22% below and 0.80% above bf16 with the same seed ([the losses](earlier-benchmarks.md#experts-and-a-hybrid-in-int8)).
The mean gap is a third of the spread of bf16's seeds. Three seeds of 300 steps can't show a gap under about 1%.
A count at the kernels' calls put 96% of the linear layers' arithmetic in int8.

## Importing

- **The hook.** All of transformers' families have the rule under one function name, so an export swaps that name. The convolution is found in the exported graph instead, which covers a user's own too.
- **Packed rows.** transformers' CPU fallbacks refuse packed sequences. So a model is captured on one document, and its layers get `documents` from us. The rule that allows generation shows that no other node looks across positions.
  I first ran PyTorch on each document for the check, but the matching of experts' near ties needs whole rows. The tests make that comparison instead.
- **Rotary steps on a part of a head** reach the kernel with their features reordered. Tables would pass the 8 MiB of constants at 32,768 tokens. Other families keep their tables, and so their bits.
- **The check is slow on long rows.** The imported model above took about 460 s and 11 GiB before its first step. I didn't profile that. One cause is that the backward of transformers' rule grows as the square of the row, so the check now calls it on 256 tokens at a time.
  For 4 heads and 8,192 tokens, that function then took 1.0 s and not 2.8. I didn't time the whole check again.
- Also matching PyTorch, in one try each: `qwen3_5_moe_text`, `olmo_hybrid`, `lara_mini`, `lfm2_moe`, `lfm3`, `minicpm3`, `glm4_moe_lite` and `youtu`. `qwen4_text` and `qwen4_moe_text` are refused at `cummax`, and `deepseek_v2` at its complex rotary step.
