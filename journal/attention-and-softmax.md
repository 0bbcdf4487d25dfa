# The order of attention and of the softmax over the vocabulary

Figures are probes on one core of a shared Zen 4 machine.

## Attention

**The problem.** Decoding with a cache must give the bits of training, and no tile size may change a
bit. An online softmax rescales after each tile, so its bits depend on the tile.

**The choice.** Scores for a block of queries are held as `[key][query]`. Each query then has its own
lane, its maximum is exact, and its sum is a plain walk over the keys, with no horizontal step and no
dependence on the vector's width. A block of 32 queries by 2,048 keys is 256 KiB, so nothing needs to
be online.

The backward pass saves nothing from the forward. It has a whole column of `P` and `dP` at hand, so
it takes `sum(P * dP)` directly and needs neither the output nor the row statistics.

Saving the statistics, and a softmax with lanes along the keys, were considered and not built.

**The cost.** One query fills one lane of 32. A decoding step therefore puts the heads that share a
key head in the lanes, with the same bits. With up to 430 keys, attention is about a tenth of a
step of SmolLM2-135M in bf16. For long contexts it will matter more.

**A wrong guess.** The exp loop was 22% of the backward pass, at about 30 cycles a vector for 13
operations. Taking eight vectors through each step together was expected to halve that. It gave up to
5 points of the peak (S, fp32, backward: 38% to 41%; bf16: 29% to 29%). The same change made SwiGLU
no faster on AVX-512 until it also got a loop of its own (0.57 to 0.40 ms backward, in bf16).

**Fewer stores.** On Zen 4 [a store costs multiply-adds](matrix-product.md#a-second-round), and the
first version made a pass over the block for each step. Now the maximum is taken as a tile of scores
ends, exponentials are rounded before they are stored, and P and dS are used a tile at a time. Chains
also skip the tiles that are wholly masked. The first try gained nothing backward: eight vectors in
the exp need over 32 registers, and its loop had 69 stores. It now takes four. Time over the old code's:

| | Forward | Backward |
|---|--:|--:|
| S, bf16 | 0.89 | 0.92 |
| S on 2,048 tokens, bf16 | 0.91 | 0.91 |
| M, bf16 | 0.94 | 0.95 |
| S, fp32 | 0.92 | 0.93 |
| S, fp32 with AVX2 | 0.82 | 0.92 |

Three runs on a noisy Zen 3 gave 0.76 and 0.89 for S, by their medians, and no clear gain for M.

Writing outputs straight from registers was slower than a plain loop (0.93 against 0.89 backward).

Attention stays the weakest kernel. With heads of 32 in bf16, a vector of scores needs 32 cycles of
products forward and 11 more for the exp, which uses the same units. So it can't pass 74% of the peak
forward, nor 67% backward, where the figure leaves out the recomputed scores.

**Non-finite values.** Masked keys inside a block are multiplied by zero, so an infinite value can
reach earlier positions of its block, and blocks differ between instruction sets. Masking it properly
would slow every finite step. It was left, because the position that holds the value is non-finite
anyway, and so is the loss: the loss multiplies by the mask and does not select by it.

## Documents, padding and windows

**The problem.** Masked by hand, packed rows stored every score: 3 times the time at 2,048 tokens, and 8 times
the memory at 4,096.

**The choice.** The kernel knows nothing of documents or windows. Each query has a span of keys, and each key may
be hidden. A block runs from its first span's start to its last one's stop, and only tiles on an edge are masked.
Training, prompts and decoding steps differ only in how Python makes the spans. Padding could have been one more
document, but a mask with holes would then not mean what it does in PyTorch. Masked keys add exact zeros, so a
packed document gets the bits that it gets alone.

A whole bf16 step of a two-layer Llama with 4 query heads of 80 and one key head, on 4 rows. It is the best of 4
alternated steps, on one core of a busy Zen 5:

| | 2,048 tokens | 4,096 tokens | Activations at 4,096 |
|---|--:|--:|--:|
| causal | 0.75 s | 1.91 s | 132.79 MiB |
| one document in a row | 0.71 s | 1.82 s | 132.80 MiB |
| documents of 512 on average | 0.57 s | 1.05 s | 132.80 MiB |
| a window of 512 | 0.62 s | 1.08 s | 132.79 MiB |

The first two rows do the same products, so their difference is noise. A soft cap was left out: backward, it
needs a third array of the block's size, for the slope.

**Qwen3's norms** need whole key heads, which would cap TP at their number. So the keys are gathered,
normed on every rank and split again. That adds two small all-gathers to a layer, and needs no new operation.

## How far from the peak

On one core of a busy Zen 5, a loop of nothing but `vdpbf16ps` ran at 355 to 415 GFLOP/s. The 2B model's shape (2,048
tokens, heads of 80) ran at about 300 forward and 240 backward. The backward figure leaves out the recomputed scores,
which are a fifth of its products. In a profile, products were about 75% of the forward time and 80% of the backward.

Speed over the code before spans, forward / backward, in bf16. Each is the median of alternated calls with equal bits.
Repeats differed by about 0.03, and one gave 0.88 in the first cell of the second row.

| | 2,048 x 80 | 256 x 32 (S) | 512 x 64 (M) | 700 x 48 |
|---|--:|--:|--:|--:|
| spans alone | 1.00 / 0.99 | 0.97 / 0.99 | 0.99 / 0.99 | 0.99 / 0.99 |
| **kept:** narrow last panels, and spans found in vectors | 1.02 / 1.05 | 0.99 / 1.00 | 0.99 / 1.00 | 1.10 / 1.10 |
| that, and keys in chunks of 256 | 1.02 / 1.07 | 0.94 / 0.98 | 0.97 / 1.00 | 1.05 / 1.10 |
| in chunks of 128 | 1.06 / 1.04 | 0.91 / 0.99 | 0.91 / 0.98 | 1.01 / 1.10 |
| in chunks of 128, and prefetching dK and dV | 1.06 / 1.05 | 0.98 / 0.97 | 0.97 / 0.98 | 1.04 / 1.05 |
| in chunks of 128, and prefetching keys | 1.06 / 1.06 | 0.98 / 0.98 | 0.97 / 0.99 | 1.08 / 1.10 |
| no chunks, and eight vectors in the exp | 1.09 / 1.05 | 0.99 / 0.99 | 1.01 / 0.98 | 1.08 / 1.10 |

A panel has 32 features on AVX-512, so a head of 80 paid for 96 in every product that ends in features. Two half-empty
tiles now run as one.

Masking a tile while it was still in registers cost AVX2 13% of its backward speed, all in the chains of the scores.
Masking it once it is stored costs nothing.

**Wrong guesses.** At 2,048 tokens the backward pass touches 3 MB, three times the L2 cache, so it looked bound by memory. But
neither [making and using probabilities in chunks](experiments/attention-in-chunks.patch) that fit the L1 cache nor
prefetching gained anything beyond the noise. The exp looked bound by latency, but eight vectors at a time were again no faster than four.
What is left is the exp itself (a third of S's forward time), packing, and the fifth product.

## Inside a step

Alone on a core, backward took 2.6 times as long as forward at 2,048 x 80, where their instructions would give 2.4. In a
step, beside seven other ranks, it took 3.0 to 3.1 times as long. Each block of 32 queries read and wrote all of dK and dV,
and a head's 3.6 MB no longer stayed in the shared third-level cache. So the memory was a limit after all, but not in the probe.

Backward now keeps P and dS of four blocks, in place of their scores, and runs the chains of dK and dV through all four. Keys are packed
so that a tile's rows are a constant apart: GCC had kept the rows' offsets on the stack. Heads of over 512 keys prefetch their buffers.

Time over the old code's, forward / backward. The two took turns step by step in one run, on 8 busy Zen 5 vCPUs with 8 ranks. Repeats differ by about 0.05.

| | 256 x 32 (S) | 512 x 64 (M) | 2,048 x 80 |
|---|--:|--:|--:|
| four blocks in a pass, with packers of its own and prefetches of the next rows | 1.00 / 0.94 | 0.95 / 0.97 | 1.01 / 1.02 |
| that, constant distances, and prefetches of the buffers | 1.00 / 0.90 | 0.98 / 0.93 | 0.95 / 0.92 |
| the same with eight blocks | 1.23 / 0.90 | 0.99 / 1.07 | 1.00 / 0.96 |
| the same with two | 1.03 / 0.99 | 0.89 / 0.95 | 1.04 / 0.92 |
| **kept:** four blocks, the products' packers, and no prefetch of the next rows | 0.96 / 0.94 | 1.01 / 1.03 | 1.01 / 0.93 |

We expected 0.75 backward, and got about 0.93. With AVX2 it was 0.92 to 0.98 at 2,048 tokens, and 1.00 on short heads. There the constant
distances, tried together with the new packers, cost 4 to 13% forward, so only AVX-512 has them. Scratch memory grew from 3.6 to 4.5 MB.

Tried on one core, and left out:

| | Forward | Backward |
|---|--:|--:|
| a masked multiply to end the exp, and no flush when rounding e, which is never tiny. Only AVX-512 could have it | 0.95 to 0.99 | 1.00 |
| that, and the next keys' range reduction beside this polynomial | 0.97 to 0.98 | 0.98 to 1.00 |
| that first change, and the maximum from registers | 0.95 to 0.98 | 1.00 |

The first would shorten a step by under 0.2%. Counting the exp and the fifth product, attention now runs at about 80% of the rate of a bf16 product in the same step.

## Cross-entropy

With one maximum for the whole row, a split vocabulary needs two collectives (the maximum, then the
sum). Each leaf has its own maximum instead. One gather of three numbers for each leaf and row then
finishes the loss, and the exponentials overwrite the logits and serve the gradient too, so each
logit takes one exp.

Exponentials under e^-38 are zero. That is just above bfloat16's threshold of 2^-56, and keeps their
products with gradients clear of subnormal numbers.

## Adam's flush

Moments under 2^-100 become zero. If the second moment alone were flushed, a very small `eps` would
turn the first into a huge step. So the first is zeroed with it.
