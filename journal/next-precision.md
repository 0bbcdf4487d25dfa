# The next precision: Muon and attention's forward pass in int8

**Not built yet.** This has the measurements and the design. The prototypes are in `experiments/next_precision/`.
Times are CPU times on a shared Emerald Rapids. *Without AMX* means `avx512vnni` on that processor, whose bfloat16 is FMA. **Nothing was timed on Zen.**

## The problem

Muon's products and attention's forward pass are FMA chains, which AMX can't follow. With [fast int8 products](amx.md) they are the largest parts left, and they are near FMA's peak.
So only other bits can help. There are two candidates for each:

- **Split:** bfloat16 in TDPBF16PS's order. Each 32 values are an even and an odd chain, whose sum is added to the total. FMA can follow it exactly.
- **int8:** today's rotated blocks of 128.

## Muon

| GOP/s, 1,792 cubed, with packing: best and median of 7 | AMX | Without | AVX2 |
|---|--:|--:|--:|
| today | as without | 154, 119 | 78, 74 |
| split | 778, 644 | 119, 97 | |
| int8 | 1,334, 1,148 | 574, 461 | 115, 101 |

The split product is a plain prototype. Its loss of a fifth without AMX is partly its tile of four rows: an earlier inner loop lost a tenth.
Muon in int8 needs no new kernel, only another format in `muon.py` and `newton_schulz.py`. `muon_times.py` has the seconds of a whole matrix, in three turns:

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

`muon_learning.py` trains on the bytes of Python's library, with passes in `int8-full` on both sides. These models are tiny, so this is not yet the test of a precision.

| Held-out loss | Muon in bfloat16 | In int8 | |
|---|--:|--:|--:|
| 3 layers of 256, 800 steps, seed 0 | 1.2756 | 1.2717 | -0.3% |
| seed 1 | 1.2672 | 1.2629 | -0.3% |
| seed 2 | 1.2807 | 1.2933 | +1.0% |
| 2 layers of 128, 10,000 steps, one seed | 1.2160 | 1.2296 | **+1.1%** |

The three seeds' mean is +0.1%. The long run didn't blow up, but it missed the limit of 0.5%. It led by 1.6% at step 2,000, and trailed from step 7,000 on. Its training loss over the last 1,000 steps was 0.4% higher.
The held-out set has only 8,192 tokens there, so this may be noise. If more seeds confirm it, try the last iteration in bfloat16.

## Attention's forward pass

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

## The design

One new name: `int8-full`, with these changes.

1. **Muon's three products in int8.** `Precision` gains a format for them. The two symmetric products stay symmetric, since both operands are quantized alike. `newton_schulz` must ask `product_format` before it packs, as short sums stay in bfloat16.
2. **Attention's forward pass in int8,** as above. It needs masks, dropout, sinks, heads of 80, a rule for values that aren't finite, and the kernel for one token. The cache can stay in bfloat16.
3. **Longer blocks,** if they pass the same test. With blocks of 512 an earlier inner loop was 1.15 to 1.35 times as fast.

The split order is left out. It would still mend `bf16` on Intel, but under another name, and at every other processor's cost.

Before the name is frozen:

- Try models whose keys share a large offset, such as Qwen2 with its biases. If they suffer, subtract the first visible key or the mean of the band before, which are both causal.
- Time both parts on Zen.
- Run `benchmarks.learning` on three seeds, from scratch and continued, and a small model for 10,000 steps.
