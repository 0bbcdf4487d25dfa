# Where a step's time goes

The goal was twice the speed of tuned PyTorch. It is missed in all but one case.
[benchmarks-of-0.2.0.md](benchmarks-of-0.2.0.md) has the figures; this is why, and what was tried.

## The goal needs a slower peer than we found

On the Zen 5 machine where the goal was set, PyTorch trained S at about 28% of the fp32 instruction
peak and 20% of the bf16 one. We never saw it that slow. On 16 Zen 4 cores:

| | PyTorch's share of the peak | The goal would need | Ours |
|---|--:|--:|--:|
| S, bf16 | 37% | 74% | 61 to 70% |
| S, fp32 | 57% | 114% | 74% |
| M, bf16 | 56% | 112% | 81% |
| M, fp32 (1.5x) | 72% | 108% | 88% |

Three of the four are beyond the processor. We guessed that Zen 5, with twice the peak, would show the
planned ratios. On 8-vCPU Zen 5 machines PyTorch ran at 34 to 57%, and the ratios were much the same.

Each sweep of the peer lowered our ratio. One process of 16 threads looked best for S in bf16 while the
machine was busy. On a quiet one, 16 processes with tcmalloc were 17% faster. Against that set-up S is
1.64x, where it had been 1.77x. In fp32 it was the other way round: one process beat 16.

## What is left in S

A step in bf16 on 16 ranks, timed call by call in a probe, took 189 ms:

| ms | Where |
|--:|---|
| 143 | matrix products, at 177 to 201 GFLOP/s, where large ones reach 219 and the peak is 235 |
| 17 | attention |
| 19 | activations, norms, rotary, cross-entropy, the embedding and the rest of the passes |
| 10 | waiting for the slowest rank, merging gradients, the vote, the update and the digest |

Reaching 74% from the best of our runs takes another 6%, and from the median 21%. Nothing that size is
left. A second round on the kernels took 2.4% off a pass, and several ideas gained nothing
([products](matrix-product.md), [attention](attention-and-softmax.md)). Binding each gradient's call
once saved about 2% in a probe. [Outside the passes](outside-the-passes.md) there is only 5% to find.

## Noisy cores cost more than any of these

The same layout gave 63,891 tokens/s and, a minute later, 43,545. Ranks are pinned and their shares are
equal, so a step takes as long as the slowest core. Replicas now [take turns on the cores](taking-turns.md),
which gained 12 to 34%.

Our first comparisons were made while the machine was loaded, and they misled in both directions.
The classifier showed 2.42x PyTorch, and 1.15x once the machine was quiet. S in bf16 on 32 cores first
showed 2.09x, with the peer's set-up for 16 cores, and 1.97x after a sweep for 32. With other work on a
few of those 32 cores, the peer fell to a tenth of its speed, so such runs were thrown away.

## Beside the products, in int8

Faster products made the rest weigh more. Each call of a step was timed on 8 ranks, on 8 busy Zen 5 vCPUs. Shares of a mean rank's step:

| | S | M | A layer of the 2B model, TP 8, one row |
|---|--:|--:|--:|
| products and packing | 57% | 70% | 56% |
| attention | 8% | 7% | 10% |
| norms, SwiGLU, rotary, cross-entropy | 12% | 6% | 3% |
| the update and its hashes | 3% | 5% | 15% |
| helping other ranks, mostly with products | 7% | 7% | 6% |
| waiting, merging gradients and the rest | 13% | 5% | 10% |

Python took about 6% of S, spread over those rows, and no function much over 1%. The update's share falls with more rows or more hosts.

| Change | Its own gain |
|---|---|
| [Stealing while the gradients are merged](work-stealing.md#a-wait-that-didnt-steal) | 7% of a step of S through `train`, and 15% with pinned ranks |
| Prefetching in the kernels that work along rows | 10 to 30% of those kernels: about 2% of a step of S, and 1% of M |
| [Attention's backward pass](attention-and-softmax.md#inside-a-step) | up to 7% of that kernel |
| [Hashing a block as one input](digest-and-norm.md#the-digest) | 8% of the update |
| Adding an embedding's sparse gradients with `scatter_add` | 11.1 to 8.7 ms in a probe, for the owner of M's most frequent tokens among 16 replicas |

All but the last together, in int8 through `train` on 16 vCPUs of an idle Zen 3 machine, in four alternated runs with equal digests: S went from 392 ms
(368-428) to 354 (346-388). Two layers of M went from 1,114 (1,012-1,242) to 1,030 (1,002-1,203), which is inside the noise.

Inside a step, every kernel along rows moved about 11 GB/s, whatever its arithmetic. So they were waiting for memory, which a probe of one kernel
on a warm cache doesn't show. They now ask for inputs and outputs 1,024 elements ahead. Milliseconds of a step of S, with the two versions taking turns in one run:

| | Norm | Its backward | SwiGLU | Its backward | Rotary | Cross-entropy | Its backward |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 2.45 | 2.53 | 2.21 | 3.21 | 2.09 | 2.00 | 1.75 |
| after | 2.01 | 2.33 | 1.75 | 2.85 | 1.40 | 1.45 | 1.45 |

Rotary also loads a row's angles once for all heads. That took a quarter off for heads of 32, and added 10 to 20% for wider ones, where it is under 0.5% of a step.

| Tried, and left out | Result |
|---|---|
| prefetching 512 or 2,048 elements ahead | 512 gained about half as much, and 2,048 the same |
| a second prefetch, to the first-level cache | no clear gain |
| taking the next row's moments before writing a norm's row, to hide the square root | 1.01 to 1.12 of the time |
| one merge of all replicas' sparse gradients, which adds only the rows that two have | 5.7 ms in that probe, but slower for two replicas and for S no faster, in three times the code |

Not built: the gain's column sums inside the norm's backward pass (about 0.4% of M, and rows could no longer be divided), and writing a result straight
into a TP group's shared memory (the copies are 0.5% of a layer).

## TP

[Sharing a group's activations](tp-inside-a-host.md) took TP 8 on S from 66% of TP 1 to 78%, and TP 4 from
2.6 to 3.2 times PyTorch's. Of the 33 ms by which TP 8 trailed in one probe, 8 were copying operands into
shared memory, 11 waiting, and 12 narrower products. Streaming stores halved the copy and
didn't shorten the step. On Zen 5 TP 8 keeps only 52 to 62%. Its arithmetic is faster and those
machines' vCPUs were uneven, but that run wasn't profiled.

## The 1B model

It was slower than PyTorch, at 0.85 to 0.96x, for two reasons. One step in each run took 4.5 s longer: that was
[the checkpoint's copy](saving-without-a-copy.md). And with 256 tokens a rank at TP 1, each rank wrote a whole
gradient for little arithmetic. TP 4 avoids that, now that it is cheap, and [the choice of layout](choosing-a-layout.md)
knows it. Both sides then run near the peak: 80% and 74%.

## Memory

On Zen 4 the fastest PyTorch set-up for M is one process, with one copy of everything and 8 sequences in
flight: 4.8 GiB in bf16. Half of that is what the weights, moments and one gradient alone take. We hold 32
sequences, because 16 ranks are fastest with two each, and take 11.3 GiB. TP 4 takes 8.1 for 3% of the
speed, and one rank of 16 threads takes 3.9 for a third of it. Smaller passes save less than they seem to:
the tree needs a whole gradient for each level of passes.
