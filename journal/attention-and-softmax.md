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
