# int8-max: only whole bands are quantized

**Decision:** in attention's forward pass, a query takes a band in int8 only if it sees all of it. Such a band is centred, and decoding keeps it. Other bands stay in bfloat16.
This replaced [the first scheme](next-precision.md) before any release, so `tests/frozen/int8_max/` was made again. Blocks stay at 128.

## The problem

An outside check gave the first scheme offsets, such as Qwen2's biases give its keys. It found the known loss, and a worse one.
Beside a sink, small probabilities rounded to zero but still counted in the total, so the values' offset shrank.

| Error against float32, over the result's varying part: 1,024 tokens, heads of 64 | bfloat16 | First scheme | Now |
|---|--:|--:|--:|
| normal values | 0.4% | 2.2% | 2.2% |
| four key features are 100 higher | 4.4% | 11.7% | 5.0% |
| the same in slow rotary features | 4.2% | 15.2% | 4.7% |
| that, with queries 30 higher too | 75% | 63% | 74% |
| queries 20 times as large | 1.2% | 4.0% | 4.3% |
| a sink, and values 3 higher | 1.2% | **68%** | 4.2% |
| a sink with a small value | 0.4% | 4.4% | 6.4% |

The last row is worse, probably since a centred sink is no longer small. In the fourth, rounding to bfloat16 is the trouble, so only `fp32` helps.

A published model showed the harm too:

| pythia-70m, two rows of 1,024 tokens of Tiny Shakespeare | `fp32` | `bf16` | `int8-full` | First scheme | Now |
|---|--:|--:|--:|--:|--:|
| loss | 4.027 | 4.119 | 4.197 | **4.598** | 4.183 |

## Options

A centre must not depend on a token that the query doesn't see. These were reasoned about, and not built:

- **A band's first key** may be outside a window, and would add its own noise to every key.
- **Scores in bfloat16** would give up half of the gain.

The mean of a band that is seen whole has neither flaw. A whole band also never changes, so decoding can keep it. Asking for the key after it too keeps a causal diagonal in one format.

## Speed

| Zen 3, ns a score: the best of each of three runs in turn | bfloat16, the median of those | First scheme | Now |
|---|--:|--:|--:|
| 256 tokens, heads of 64 | 3.76 | 3.40, 4.91, 3.38 | 3.98, 4.02, 5.75 |
| 2,048, 80 | 3.97 | 2.77, 2.78, 2.79 | 2.97, 2.93, 2.92 |
| 8,192, 128 | 7.19 | 3.99, 4.01, 4.00 | 4.18, 4.24, 4.12 |
| documents of 300 | 7.48 | 5.84, 5.93, 5.94 | 6.91, 6.93, 6.86 |
| documents of 20 | 29.7 | 45.3, 44.6, 44.9 | 36.6, 35.9, 35.5 |
| decoding at 2,048 | 17.2 | 36.5, 36.6, 37.0 | 17.3, 17.3, 17.3 |
| decoding at 200 | 18.3 | | 25.3, 25.1, 25.1 |
| decoding at 1,000, a head of 64 alone | 22.6 | | 40.2, 40.3, 40.6 |

The fifth row is the gain of partial bands in bfloat16, and the sixth that of keeping bands. Long rows pay 3 to 7% for the centres and the diagonal, and short ones 17%.
On a crowded Ice Lake, one run had 35.8 against bfloat16's 38.8 on documents of 20, and 14.5 against 14.9 and 33.8 against 17.5 in decoding at 2,048 and at 200.

Decoding still fills only as many of a block's 16 or 32 lanes as heads share a key. A kernel with a lane for each key would mend the last two rows, with the same bits. It was not built.

## One layer of the 9B model

```text
call_times.py benchmarks/targets/llama-9b.toml 8 8 model.layers=1 model.vocab=1280 train.batch=1 \
    train.ramp=[] train.delay=0 optimizer.kind=adamw train.precision=int8-max
```

This is **one run** on Zen 3, of three steps without recomputation. Two more runs passed their limit of 80 s. The roofline is twice FMA's peak, about 200 GOP/s a core.

| A rank's step of 15.3 s | Seconds | GOP/s | Of the roofline | With blocks of 512 |
|---|--:|--:|--:|--:|
| products for activations and their gradients | 7.40 | 106-155 | about 63% | 7.11 |
| products for weights' gradients, with their rounding | 3.70 | 124 | 62% | 3.54 |
| attention, backward | 1.58 | 109 | 55% | 1.55 |
| attention, forward | 0.66 | 104 | 52% | |
| other kernels | 0.32 | | | |
| helping other ranks | 0.62 | | | 0.55 |

Products are 78% of the kernels' time, and attention is 16%. No part is far below the others, and the products are the largest lever.

## Longer blocks: failed

`experiments/next_precision/long_blocks.sh` makes blocks of 512 with today's rotation, so it bounds their gain from above. They took 4% off the products and 5% off the step, beside the run above.
The rotation that they need made packing 20 to 35% slower in a mock-up, and without it a model's error more than doubled.
Blocks across a leaf's pairs were not built. They would join only the slices of Q, K and V's input gradient, which is 2% of this step and already its fastest product.
On a crowded Ice Lake with VNNI, in four turns, a product of depth 4,096 went from 299, 378, 331 and 273 GOP/s to 299, 399, 364 and 351. One with leaves of 896 went from 297, 341, 317 and 356 to 291, 329, 358 and 314.
That is 10% and -1% by the means, with more noise than either. Zen 4 and AMX were not timed.

## How it learns

`long_rows.py` trains two layers of 128 on Tiny Shakespeare's bytes, for 600 steps with rows of 512.

| Held-out loss | Seed 0 | Seed 1 | Seed 2 |
|---|--:|--:|--:|
| `bf16` | 1.7920 | 1.7904 | 1.7830 |
| `int8-max` | 1.7901 | 1.7901 | 1.7842 |

The runs of 10,000 steps and of distilgpt2 were [repeated later](limits-of-the-kernels.md#how-int8-max-learns-with-its-centres), but nothing wide was trained. `simulate.py` follows the new scheme, but no GPU could be had.

## Checks

- 683 random cases equal the oracle, with zero rows, infinities, huge values, windows, documents, hidden keys, sinks and dropout. They ran on `plain`, `avx2` and `avx512`, and each on one of `avx512vnni`, an emulated `avx512bf16`, or that with the model of AMX. The suite's test of `neoni8mm` passes under QEMU.
- Muon in int8 was compared with bfloat16 on 25 matrices: tiny, of rank 1 or 8, constant, a spike, zero rows or columns, and scales from 1e-6 to 1. Norms differed by at most 1.5%, no singular value passed 1.20, and zero lines stayed zero.
- `python -m tests.promises --fleet --large spot --with int8_max --seed 63`, with rows lengthened to 200 tokens, broke no promise in 36 faults and 145 steps. Nor did `--large lora --seed 64`, in 56 faults and 209 steps.
- A random Qwen2 with key biases of 100 trained, replayed and exported. Its tokens at TP 2 had the log-probabilities that `score` gives them. Against `fp32`, its scores were off by 0.118 on average, as in `int8-full` (0.121), and by 0.094 in `bf16`.
