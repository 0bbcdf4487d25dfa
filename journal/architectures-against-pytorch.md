# Experts and the hybrid against PyTorch

## The problem

The goal was twice tuned PyTorch in bf16, for both kinds. The only figure was the hybrid's 3.2 times an untuned PyTorch, so I expected to meet it.
**It is missed.** [The benchmarks](earlier-benchmarks.md#experts-and-the-hybrid-against-pytorch) have the figures. No code of the library was changed.

All times are from Zen 4 vCPUs of a machine with a load of 45 to 125 on 32, and other processes ran on the same cores. A descheduled thread stalls all of PyTorch's
threads, so two of the three comparisons use one core. Nothing here says how either side scales, and our Llamas' lead was measured on 16 cores.

## Tuning PyTorch

PyTorch 2.13 and transformers 5.27.1. CPU seconds in forward and backward on one core, from one run each, so 5% is noise.

| Set-up | 64 experts, stream of 1,024, 2,048 tokens | The hybrid, 1,024 tokens |
|---|--:|--:|
| not compiled, `sdpa`, `grouped_mm`, glibc's allocator with huge pages | 3.71 | 8.99 |
| the same with `eager` experts | 6.36 | |
| the same with `eager` attention | 3.77 | 8.84 |
| each block compiled | 3.34 | **8.02** |
| that with tcmalloc | **3.21** | 8.70 |
| the whole model compiled | 4.00 | |

- `batched_mm` was not run. It copies an expert's matrices for each route, which is 48 GiB here. `flash-linear-attention` and `causal-conv1d` are GPU kernels, and weren't installed.
- The delta rule runs on pieces of 256 tokens, and one piece is compiled. My first try compiled through the import's hook, whose test of the thread broke the graph.
- PyTorch keeps weights, gradients and moments in bf16, with no master weights. That is its fastest way, and a less exact update than ours.
- I first timed each run's second step. With integer sums that gave 7.1 and 7.0 s in bf16, and 5.5 and 4.8 in int8, against PyTorch's 6.0 and 6.1. But in a longer run of a smaller shape our passes took
  3.0, 3.4, 2.1, 2.2, 2.1, 2.0 and 2.9 s, and PyTorch's second step was slow too. So both sides now warm up for two steps. I didn't find why ours needs to.
- **Two steps were too few for experts with `fp32` gradients,** as I found after the timed runs. With 64 experts, passes took 2.6, 2.9 and 2.8 s, and then about 2.05, but for one of 3.1. Neither spot checks nor the learning rate is the cause.
  The runs with 256 experts timed only step 3, so our steady rate there may be up to 1.4 times the table's, which still misses the goal.
  One run of six steps kept the hybrid's ratios. Its last three took a median of 15.5 CPU seconds in PyTorch, 15.4 in our bf16 and 10.2 in int8.

## The roofline

One core's instruction peak was 229 GFLOP/s in bf16, and 456 in int8. Seconds for one row, forward and backward; attention counts as 3.5 forward passes:

| | GFLOP: can be int8, other linear, attention | Least in bf16 | Least in int8 | Half of PyTorch's | Ours, bf16 | Ours, int8 |
|---|--:|--:|--:|--:|--:|--:|
| the hybrid | 2,657, 103, 30 | 12.2 | 6.4 | 7.7 | 15.9 | 10.7 |
| 64 experts | 580, 158, 120 | 3.7 | 2.5 | 2.6 | 4.8 | 3.8 |
| 256 experts, on two cores | 1,160, 325, 1,924 | 7.4 | 6.2 | 6.0 | 12.2 | 10.2 |

**In bf16 the goal is beyond the core's peak.** PyTorch already has 79% of that peak on the hybrid, and 71% on 64 experts. In int8 the goal needs 83% of the peak over the hybrid's
whole pass, which may be possible. With experts it needs 95% or more, because attention and the output layer stay in bf16.
Halving the stream to fit 256 experts in memory raised attention's share of the arithmetic from 39% to 56%.

## Where our time goes

The thread's CPU seconds in the calls of one pass in int8, with GFLOP/s in brackets. A timer was put around each call in a copy of the source.

| Calls | The hybrid | 64 experts, stream of 1,024 |
|---|--:|--:|
| the experts' forward and `dx` | | 0.36 (285) |
| weight gradients in int8 | 2.19 (404) | 0.30 (319), with their rounding |
| other products in int8 | 4.62 (384) | 0.25 (367) |
| products in bf16, mostly the output layer's | 0.47 (218) | 0.38 (206) |
| attention | 0.15 | 0.63 (190) |
| the delta rule | 0.34 | |
| `pack` | 0.18 | 0.02 |
| gathering and scattering routes in NumPy | | 0.12 |
| the rest | 0.31 | 0.10 |
| all | 8.26 | 2.16 |

These sums are below the timed runs'. The hybrid's profiled pass took 9.8 s by the clock, and unprofiled ones took 9.5 to 12.6 CPU seconds. The busy machine may explain that, but I didn't show it.

**The update is our real loss.** At about 250M parameters it took us 1.5 to 3 s on a core, and PyTorch 0.3. AdamW's kernel was 0.15 s of the hybrid's 1.48 between two passes.
`perf` over a whole run with rows of 32 tokens, with its start and its save, gave AdamW 115 samples, BLAKE3 316, the clearing of new pages 248, xxHash 195 and `memmove` 116.
Integer sums add `encode_integers` and several passes in NumPy. Experts have many parameters for their arithmetic, so with one row a step this cancels our lead. More rows a step dilute it.

## What to do next

1. Measure again on 8 or 16 idle cores, at the full shapes and with rows of 8,192. The hybrid was compared only at 2,048. Run ten steps, and find what slows some of our passes by 40%.
2. In the update, find out who asks for new pages, and hash each piece while it is in the cache. That is the largest gain for experts.
3. Quantize the experts' weights once a step, and pack straight from the routes' rows. At the dense layers' rate and with no gathers, the pass above would be about 11% shorter.
4. Only attention and the output layer in int8 could make experts twice as fast as PyTorch on such a core. That changes bits, so it would be a new precision.

## Measured again, in int8-full

These use the benchmarks' commands with `--precision int8-full`, on Zen 4 cores of a very busy machine. Each run's tokens/s in forward and backward is listed. Equal runs differed by up to a third.

| Ours | Against | Cores | Ours, tokens/s | The other's | Ratio | In whole steps |
|---|---|--:|--:|--:|--:|--:|
| a block of 64 experts, `--rows 2` | a dense block | 4 | 1,784, 2,110 | 2,602, 2,644 | 0.74 | 0.64 |
| the same, and all tokens choose the same 8 | a dense block | 4 | 2,017, 2,102 | 2,602, 2,644 | 0.79 | 0.68 |
| the layer alone, `--bare --rows 2` | a dense layer | 4 | 3,517, 2,568 | 6,146, 4,687 | 0.56 | 0.42 |
| the hybrid, rows of 32,768 | a Llama | 4 | 450 | 237 | 1.9 | 1.9 |
| the hybrid, rows of 2,048 | PyTorch in bf16 | 1 | 175, 167 | 109, 109 | 1.6 | 1.4 |
| 64 experts, rows of 2,048 | PyTorch in bf16 | 1 | 587, 583 | 359, 319 | 1.7 | 1.1 |
| 256 experts, rows of 8,192 | PyTorch in bf16 | 2 | 856 | 533 | 1.6 | 1.4 |

Other work began on those cores during the runs of 32,768 tokens, so that ratio is the least certain.

[Integer attention](integer-attention.md) helps the Llama more than the hybrid, so I expected that ratio to fall from 1.74, and don't take 1.9 for a gain. The hybrid's run on rows of 8,192 hit my time limit.

**Twice PyTorch is still missed.** In a pass of the hybrid in int8, products took 88% of the time, most of them at 340 to 375 GOP/s. The delta rule took 4% and the convolution under 1%, so neither was changed.
With 64 experts and one row a step, the work outside the passes took 2.5 and 2.8 s, beside 3.5 for them.
