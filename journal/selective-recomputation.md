# Recomputing only what is cheap

**Shares are simulated by `plan`'s model, and sizes are counted from programs.** Nothing here ran on a cluster, and no real host's peak was measured. No bit changed.

## The problem

The 9B job ran on 16 real hosts in 8 stages. The mean stage computed for 0.72 of the slowest one's time, since memory set the cuts.
A block was recomputed whole or not at all, with its attention, and a host without stages recomputed all its blocks or none.

A layer of that model keeps this for a row of 8,192 tokens:

| | MiB | MFLOP a token to recompute | MiB for each |
|---|--:|--:|--:|
| gate and up, float32 | 896 | 235 | 3.8 |
| the residual after attention, float32 | 128 | 34 | 3.8 |
| queries, keys and values, bfloat16 | 96 | 50 | 1.9 |
| attention's result, bfloat16 | 64 | 67, in bf16, and more on longer rows | 1.0 |
| the block's input, float32 | 128 | all earlier blocks | |

## 1. Four levels

[The reference](../docs/reference/layout.md#recomputing-activations) has the levels and their sizes. The surprise was the first: the imported Qwen3.5-9B keeps 2,837 MiB a layer,
and recomputing its gates, norms, convolutions and recurrences frees half of that for 1% of its forward arithmetic. We didn't time that model. Those calls are bound by memory, so they cost more than the planner counts.

A pass of four Llama layers of width 1,024, with 2,048 tokens in int8, on one core of a busy machine. CPU seconds, three runs in turn:

| Level | Arena, MiB | Seconds |
|---|--:|---|
| nothing | 408 | 2.82, 2.75, 2.64 |
| cheap values | 408 | 2.79, 2.72, 2.71 |
| products | 214 | 3.18, 3.11, 3.06 |
| attention's operands | 196 | 3.20, 3.20, 3.14 |
| attention | 184 | 3.25, 3.25, 3.24 |

We considered a minimum cut through each rank's calls, which would find the best set for any price of memory. Ranks' calls differ, though, and all must repeat the same collectives.
The planner would also have to lower a stage to learn its time. So the levels are chosen on the graph.

The old planner charged a recomputed block its whole forward pass, though its last product was never repeated: 77% is right for this model.
**So part of the gain in the table's second column is a better count, and not a faster step.**

## 2. The accumulator's scratch

Each rank had room for its largest parameter's float32 gradient, which is 2 GiB a host in the first and last stages. An embedding never used it, and a matrix only while a run's first quanta are measured.
That now takes 256 rows at a time. Experts' matrices still get the whole room.

Shares in percent, for `benchmarks/nine_billion.toml` on hosts of 8 cores at 420 GFLOP/s, 31 GiB and 2.4 Gbit/s, from `experiments/resizing_stages.py`. Each column adds one change.

| Hosts | Rows | Optimizer | Before | Levels | Scratch | Logits |
|--:|---|---|--:|--:|--:|--:|
| 16 | 48 of 2,048 | AdamW | 61.4 | 62.5 | 62.9 | 62.9 |
| 16 | 192 of 2,048 | Muon, delay | 57.4 | 60.9 | 61.4 | 61.4 |
| 16 | 48 of 8,192 | AdamW | 34.5 | 38.2 | 47.4 | 47.4 |
| 24 | 128 of 8,192 | Muon, delay | 40.3 | 42.4 | 48.7 | 48.5 |
| 32 | 128 of 8,192 | AdamW | 58.0 | 61.3 | 63.3 | 63.3 |
| 64 | 192 of 2,048 | Muon, delay | 79.9 | 80.8 | 81.0 | 81.0 |
| 64 | 128 of 8,192 | Muon, delay | 67.1 | 71.6 | 73.5 | 73.5 |

We had expected most from the levels. On few hosts, the scratch gave more. The job that raised the question, in the first row, hardly gains.

A resize on 64 hosts chooses in a median of 0.15 s with either length, and at most 0.49 s, on an overloaded machine. An earlier measurement gave 0.09 s. A first choice takes 3 to 10 s, where it took 1 to 8.

## 3. The logits' gradient

It is 3.8 GiB for 8,192 tokens and 250,000 classes. The weight's gradient is one chain through the tokens, and the input's is one through the classes, so no single order of chunks serves both.

| Design | Why |
|---|---|
| chunks of tokens, continuing each chain | Not built. It needs the weight's whole gradient in float32, which at width 4,096 is just as large. |
| one leaf of the grain at a time | Not built. At TP 8 a rank has only one or two. |
| **chunks of tokens for the input, and the logits again by 512 classes for the weight** | It needs no new kernel. |

With 65,536 classes, width 1,024 and 2,048 tokens, in a model that is nearly all output layer:

| | Arena, MiB | Seconds |
|---|--:|---|
| trained, whole gradient | 473 | 4.63, 4.65, 4.52 |
| trained, without | 385 | 6.40, 5.97, 5.96 |
| frozen, whole gradient | 498 | 3.17, 3.13, 3.29 |
| frozen, without | 410 | 3.16, 3.64, 3.47 |

So it is the planner's last resort, and a host with room still keeps the gradient. We had guessed that a frozen layer would get it free, and first made that the default.
The first threshold counted a leaf's logits. A row without its padding could then have fallen below it, and needed more memory than a full one.

## One host against PyTorch: still missed

Nothing here changes a job that fits. These are `plan`'s GiB on 16 cores in bf16, which are 0.3 to 0.8 above the measured ones.

| | PyTorch, measured | Ours | Of which activations | Recomputing all |
|---|--:|--:|--:|--:|
| M | 4.7 | 11.5 | 6.8 | 7.2 |
| gpt2 | 3.7 | 6.2 | 2.6 | 5.2 |
| layers | 10.6 | 12.8 | 1.8 | 11.8 |
| billion | 21.8 | 23.5 | 3.8 | 20.7 |

On the first three, all that isn't activations already takes about as much as PyTorch does. So gradient buffers and processes must shrink too.

## Proposal: bfloat16 activations, in a new precision

Rounding gate and up to bfloat16 before the activation reads them would take the 9B layer from 1,312 to 864 MiB with no arithmetic. Recomputing that much costs 23% of a forward pass.
Rounding the norms' inputs too would give 736, and halve a fully recomputed layer's 128 if the residual itself were rounded. [`int8-full`](int8-full.md) later did the first two, and keeps 736.

## What remains

- Values that NumPy calls make stay float32, even if backward reads them only as bfloat16: 128 MiB a layer with experts. The first level recomputes them, but nothing narrows them.
- An owner's float32 gradient could still lie over its integer total, which is about 2 GiB a host for 9B on 16.
- A stage's scratch is 2.6 to 5 GiB at 8,192 tokens, and grows when a block is recomputed, since all of the block is live at once. Recomputing half a block at a time would cut that.
- No stage recomputes to get spare slots, though the first level is nearly free.
