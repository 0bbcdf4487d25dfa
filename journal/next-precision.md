# int8-max: Muon and attention's forward pass in int8

**Decision:** `int8-max` is `int8-full` with those two in int8. Blocks stay at 128. The scripts are in `experiments/next_precision/`.
Its forward attention has since [been centred](int8-max-centres.md), and the figures here are from before that. The runs of learning [were repeated](limits-of-the-kernels.md#how-int8-max-learns-with-its-centres).
It met the bar for learning, but only on tasks that are much shorter than the benchmarks' own. **It was timed on Zen 3 and Ice Lake, and not on Zen 4, Zen 5 or AMX.**

## Muon: what the same bits allowed

Muon took 870 core-seconds of a real 2B step on Zen 4, beside 2,300 for the passes, and it lies on the path of each commit and rebuild.
I hoped to find time in packing and blocking, and found none that I could keep:

- The symmetric products were already computed once. On Zen 3 a core does 74 to 82 useful GFLOP/s of about 100 (two FMAs of 8 lanes a cycle, at a guessed 3.2 GHz).
- In int8 on Ice Lake, the products are 85 to 90% of an iteration. Mirroring, the polynomial and packing the right operand are 2 to 6% each.

| Zen 3, best and worst seconds of three | Tiles | bfloat16 | int8 |
|---|---|--:|--:|
| 1,536 by 4,096, one thread | 128 by 1,024, as kept | 2.22-2.49 | 1.43-1.64 |
| | 128 by 4,096 | 2.11-2.32 | 1.42-1.95 |
| | 256 by 4,096 | 2.00-2.13 | 1.42-1.54 |
| 7,168 by 2,560, eight threads | 64 rows | 1.59-1.69 | 1.08-1.24 |
| | 128, as kept | 1.43-1.57 | 0.95-1.15 |
| | 256 | 1.59-1.83 | 1.19-1.41 |
| | 384 | 1.98-2.09 | 1.52-1.62 |

Larger tiles may save one thread a tenth in bfloat16. They cost eight threads on one matrix more than that, as a phase then has too few of them.

## Muon in int8, by itself

| Seconds, best of three: bfloat16, int8 | Zen 3, AVX2 | Ice Lake, VNNI, CPU time on a crowded core |
|---|--:|--:|
| 640 by 2,560 | 0.229, 0.163 (71%); again 0.227, 0.186 (82%) | |
| 2,560 by 2,560 | 4.07, 2.84 (70%) | |
| 2,560 by 7,168 | 10.7, 7.8 (73%) | |
| 1,024 by 2,816, and transposed | | 0.72, 0.24 (33%); 0.75, 0.22 (29%) |

The goal of 60% is missed on Zen 3, whose integers are 16 bits wide. Zen 4 and 5 have twice bfloat16's peak in int8, so I expect 55 to 60% there.
Not tried: iterating on the Gram matrix alone would save a third of the arithmetic on oblong matrices, but would compound the quantizing's noise. A tighter first normalization could save an iteration, but is another optimizer.

## Attention's forward pass, by itself

The prototype below counted bands from the row's start. A packed document's loss would then have depended on its place, and decoding from a shared pool would not have matched training.
So the kernel gets each query's position, and takes one document at a time. A sink is the running softmax's first term.

Decoding has no kernel of its own: the heads that share keys are the lanes of one block, and the bfloat16 cache is quantized again at each token. So it is slower. Keeping the quantized keys and values should help, with the same bits.

| Zen 3, ns a score: the best of each of three sittings | bfloat16 | int8 |
|---|--:|--:|
| 256 tokens, heads of 64 | 4.65, 3.77, 4.45 | 4.71, 3.40, 4.43 |
| 2,048, 80 | 4.70, 4.01, 4.74 | 3.67, 2.81, 3.86 |
| 8,192, 128 | 8.94, 6.83, 7.01 | 5.20, 4.38, 4.04 |
| documents of 300 | 8.92, 7.56, 7.55 | 6.72, 5.89, 5.84 |
| documents of 20 | 36, 29, 30 | **51, 44, 45** |
| decoding at 2,048 | 17, 18, 17 | **37, 37, 37** |

Keys are not centred. The band before, or a band's first key, may be outside a query's window, and must not move its result. Qwen2, whose keys have large biases, couldn't be downloaded, so that risk is open.

## Whole steps

Both changes, on 16 Zen 3 cores, in turn: `call_times.py benchmarks/shapes/layers.toml 16 16`, with one layer, 1,280 classes, one row of 8,192 and Muon. One row overstates Muon.

| Three runs | `int8-full` | `int8-max` |
|---|--:|--:|
| a step, in seconds | 6.55, 6.11, 6.11 | 5.23, 5.28, 5.24 |
| of which attention's forward pass | 0.39, 0.35, 0.36 | 0.22, 0.22, 0.20 |
| `small` with AdamW, tokens/s | 30,292, 31,984, 30,860 | 25,400, 44,609, 34,827 |
| `gpt2` with AdamW, tokens/s | 2,457, 2,808, 2,483 | 2,244, 2,729, 3,026 |

The planner gives it `int8-full`'s rate for the passes.
Zen 3 has no bfloat16 instructions, so PyTorch ran in float32, and untuned on `layers` and `vocabulary`. This is one run of `benchmarks.six_shapes`, with both sides at once on halves of a busy machine.

| Tokens/s | small | medium | gpt2 | layers | billion | vocabulary |
|---|--:|--:|--:|--:|--:|--:|
| PyTorch, float32 | 26,522 | 1,645 | 1,938 | 259 | 127 | 348 |
| `int8-max` | 31,146 | 1,893 | 2,297 | 336 | 173 | 491 |
| times PyTorch | 1.17 | 1.15 | 1.19 | 1.30 | 1.36 | 1.41 |

`int8-full` ran afterwards on the first and third shapes, with the other half partly idle, and had 38,615 and 3,160. The runs in turn above show no such gap.
Three times PyTorch is out of reach with AVX2: VPMADDWD and its addition peak at twice FMA, and int8 products are about 80% of a step of one layer of `layers`. So hashing was left as it is.

## How it learns

`learning.py` runs the real bits, with Muon, on a part of the learning corpus.

| Held-out loss, from seed 0 on | bf16 | `int8-max` | |
|---|--:|--:|---|
| 2 layers of 128, 10,000 steps, 512,000 held-out tokens, scored in its own precision | 4.1741, 4.1678, 4.1789 | 4.1792, 4.1680, 4.1873 | 0.11% higher; at worst 0.20% |
| distilgpt2 from 3.5530, 20 steps, 6,144 held-out tokens, scored in float32 | 3.3789, 3.3942, 3.3985 | 3.3808, 3.3922, 3.3994 | 99.8% of the drop; by seed 98.9, 101.3 and 99.4% |

`int8-full` had 3.3788 on the first seed of distilgpt2. The prototype's loss of 1.1% below, on 8,192 held-out tokens, did not come back, though this is another model and text. One short run of SmolLM2 went from 2.6870 to 2.6534, but its bf16 twin was too slow to finish.
**Still owed:** `benchmarks.learning.runs` for `small` and SmolLM2, which was the nearest to the bar in `int8-full`, and any model that is wide or has long rows.
`simulate.py` is meant for those on a GPU. None could be had, so it has run only its `trial`, on a processor.

## What was left out

- **Longer blocks** were not built. They would gain 15 to 35% of AMX's inner loop, and about a tenth of VNNI's. They need a longer rotation in every packing loop, and I had no AMX to time.
- **TDPBF16PS's order** costs other processors 8 to 24%.

## The prototypes

These times are CPU times on a shared Emerald Rapids. *Without AMX* means `avx512vnni` on that processor, whose bfloat16 is FMA.

### The problem

Muon's products and attention's forward pass are FMA chains, which AMX can't follow. With [fast int8 products](amx.md) they are the largest parts left, and they are near FMA's peak.
So only other bits can help. There are two candidates for each:

- **Split:** bfloat16 in TDPBF16PS's order. Each 32 values are an even and an odd chain, whose sum is added to the total. FMA can follow it exactly.
- **int8:** today's rotated blocks of 128.

### Muon

| GOP/s, 1,792 cubed, with packing: best and median of 7 | AMX | Without | AVX2 |
|---|--:|--:|--:|
| today | as without | 154, 119 | 78, 74 |
| split | 778, 644 | 119, 97 | |
| int8 | 1,334, 1,148 | 574, 461 | 115, 101 |

The split product is a plain prototype. Its loss of a fifth without AMX is partly its tile of four rows: an earlier inner loop lost a tenth.
Muon in int8 needs no new kernel, only another format in `muon.py` and `newton_schulz.py`. These are the seconds of a whole matrix, in three turns:

| Matrix | Today | int8 with AMX | with tiles of 320 rows | int8 without AMX |
|---|--:|--:|--:|--:|
| 640 by 2,560 | 0.142-0.155 | 0.032 | 0.029-0.030 | 0.052-0.060 |
| 2,560 by 2,560 | 2.70-2.83 | 0.45-0.55 | 0.40-0.41 | 0.78-0.95 |
| 7,168 by 2,560 | 5.74-6.37 | 0.84-0.95 | 0.82-0.92 | 1.81-2.53 |

That is a fifth to a seventh of the time with AMX, and about a third without. With AVX2 the first matrix took 0.19 to 0.22 against 0.28 to 0.29.
Zen 4 and 5 have twice FMA's rate in bfloat16, so I expect 60 to 65% there.

I feared that Newton-Schulz would blow the quantizing's noise up, as it does small singular values. It adds a steady 4%, which matters only where bfloat16 does well.

| Singular values fall as rank to the power | 0 | 0.5 | 1 | 1.5 |
|---|--:|--:|--:|--:|
| bfloat16's error against float64 | 0.6% | 1.1% | 4.0% | 12.8% |
| int8's | 4.6% | 4.3% | 4.1% | 12.8% |

The largest singular value of the result was 1.14 to 1.20, against 1.09 to 1.20.

A script that `learning.py` has replaced trained on the bytes of Python's library, with passes in `int8-full` on both sides. These models are tiny, so this is not yet the test of a precision.

| Held-out loss | Muon in bfloat16 | In int8 | |
|---|--:|--:|--:|
| 3 layers of 256, 800 steps, seed 0 | 1.2756 | 1.2717 | -0.3% |
| seed 1 | 1.2672 | 1.2629 | -0.3% |
| seed 2 | 1.2807 | 1.2933 | +1.0% |
| 2 layers of 128, 10,000 steps, one seed | 1.2160 | 1.2296 | **+1.1%** |

The three seeds' mean is +0.1%. The long run didn't blow up, but it missed the limit of 0.5%. It led by 1.6% at step 2,000, and trailed from step 7,000 on. Its training loss over the last 1,000 steps was 0.4% higher.
The held-out set has only 8,192 tokens there, so this may be noise. If more seeds confirm it, try the last iteration in bfloat16.

### Attention's forward pass

`forward.c` is one causal head, without masks or dropout. Each candidate gives the same bits with and without AMX.

| ns a score: best, median | 512 tokens, heads of 64 | 2,048, 64 | 2,048, 128 | 8,192, 128 |
|---|--:|--:|--:|--:|
| today | 3.35, 3.95 | 2.07, 2.60 | 3.66, 4.25 | 4.13, 5.06 |
| split, AMX | 1.26, 1.45 | 0.72, 0.89 | 0.98, 1.02 | 1.11, 1.37 |
| split, without | 3.69, 4.32 | 2.35, 3.23 | 4.48, 4.97 | 4.47, 5.79 |
| int8, AMX | 1.29, 1.45 | 0.69, 0.89 | 0.94, 1.06 | 0.77, 0.79 |
| int8, without | 1.51, 1.79 | 0.84, 1.17 | 1.36, 1.50 | 1.24, 1.36 |

I expected the split order to be the better choice. But it costs 8 to 24% without AMX, where int8 gains 2.2 to 3.7 times. Part of int8's gain is its rougher exponential, which the backward pass uses already.

| SmolLM2-135M, all else in float32 | A head's error: median, worst of 90 | Losses on four rows of 1,024 |
|---|--:|---|
| today | 0.49%, 0.93% | 3.2784, 3.2103, 3.3097, 3.4035 |
| split | 0.49%, 0.89% | 3.2781, 3.2100, 3.3098, 3.4031 |
| int8 | 2.03%, 3.95% | 3.2781, 3.2106, 3.3086, 3.4054 |

Nothing was trained with either.

**The forward pass can't copy the backward pass's scheme.** That centres keys over a band of 128 tokens, and gives values one scale for a band.
In a forward pass, a token would then depend on later ones, and decoding could not match training. So the prototype does this:

- Keys and queries are rotated and quantized token by token, with no centre.
- Each value has its own scale, which multiplies P before that is quantized.
- P has one scale for each query and band. Hidden keys add zeros, so only what a query sees sets it.
- Bands go in order, and the sums are rescaled when a query's top rises. So no row of scores is stored, which is why long rows gain most.
