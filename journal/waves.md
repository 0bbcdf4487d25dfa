# Waves, and the rest of a lone host's gradients

**Problem.** On 16 cores, model M took 12.0 GiB where PyTorch's fastest set-up takes 4.8. Sixteen replicas each held two rows (7.4 GiB) and a ring (1.8).
One row at a time saved nothing, because each replica then kept a whole gradient between its two passes (6.0 GiB).

**Decision.** With `layout.waves`, a lone host's replicas take the micro-batches in turn. Each round is a run of neighbouring subtrees, which streams through
the rings to the owners like a whole step. The owners already add siblings as they come, so the only stack is theirs, and it is sharded. It took
a new assignment and no new mechanism. Between hosts each wave would send a whole gradient, so they aren't used there.

## Each change's own gain

MiB in bf16 on 16 ranks, counted from the programs and buffers.

| | M | GPT-2 | 1B | six layers of 2B |
|---|--:|--:|--:|--:|
| [No holes between activations](activation-memory.md#holes) | 95 | 0 | 495 | 246 |
| The loss borrows the ring, which is empty until backward | 1,267 | 1,010 | no ring | no ring |
| An untied embedding's summed gradient keeps only the rows that were looked up | 94 | tied | 250 | 312 |
| Waves in place of stacks: M at TP 1 with one row, GPT-2 at TP 2 with two | 3,900 | 800 | one replica | one replica |
| In waves, the first subtree waits where the sum will be | 381 | 309 | one replica | one replica |

## Speed against memory

Model M in bf16 on 16 Zen 5 vCPUs, whose other 16 were busy. Runs one after another differed by more than the layouts do, so
[the layouts took steps in turn](experiments/layouts_in_turn.py), without rotation over the cores. The time is the median ratio within a round.

| Layout | Time over the default's | Rounds | PSS, MiB, with no save |
|---|--:|--:|--:|
| TP 1, two rows: the default | 1 | | 10,581 |
| TP 1, one row, in waves | 1.054; 1.11 on a busier machine | 14; 9 | 7,590 |
| TP 2, one row, in waves | 1.13 on the busier machine | 9 | 6,085 |
| TP 4, two rows, in waves | 1.11 on the busier machine | 9 | 5,627 |

The last two rows are from before the embedding's and the first subtree's gains. With one row, waves took 1.02 times as long as stacks (8 rounds), in 7,585 MiB for 12,290.
So waves are nearly free, and the second pass isn't. We had modelled it at 2%, and for a few minutes it was the default. It takes every replica's weights
and gradient over one memory bus again, which the model now charges for.

## Against PyTorch

Peak PSS of `samebits train` in bf16, with its last save, one run each. PyTorch's figures are [the earlier ones](benchmarks-of-0.2.0.md), and it saves nothing.

| GiB | Before | Now | PyTorch | A leaner layout |
|---|--:|--:|--:|---|
| M | 12.0 | 10.6 | 4.8 | 7.7 with `micro_batch = 1`; 4.8 with `tp = 4` too |
| GPT-2 | 6.2 | 5.6 | 3.8 | 3.6 with `tp = 4` and `micro_batch = 2` |
| six layers of 2B | 12.9 | 12.4 | 11.7 | |
| 1B | 29.3 at TP 4, on Zen 4 | 23.1 | 22.0 | |

**The goal is missed at full speed.** M and GPT-2 reach it only in layouts that the cost model puts at 19% and 14% slower, and that we didn't time well. Sixteen cores
that each hold one row of M need 3.0 GiB for activations alone, where PyTorch's threads share a few rows. So the default stays the fastest layout. The
large models are over by less than their bfloat16 copy of the weights.

## Not built

- **A lone replica's gradient in the place of its activations.** Backward frees the one as it writes the other, but only if the step is one pass. For 1B that
  comes to 7.8 GiB, where two passes and a gradient take 7.7.
- **Owners compute the weight gradients,** from all replicas' operands in shared memory. It would remove the rings and their traffic, at the price of a barrier
  across replicas in every layer. This is the next thing to try.
- **Recomputing the gate and up products,** which are 42% of M's activations. It is 12% more arithmetic.

## What was removed later

A gradient could lie in six places. These are the cost model's MiB for model M in bf16 on 16 ranks, with each taken away by itself.

| Without | The default layout: 10,376 | `micro_batch = 1`, in waves: 8,031 | |
|---|--:|--:|---|
| the ring | 13,167 | 12,819 | kept |
| waves | | 12,676 | kept |
| the loss in the ring | 11,020 | 8,526 | removed |
| the first subtree waiting where its sum will be | 10,376 | 8,414 | removed |

The loss in the ring saved 6% here, and 11% at TP 1 above, for code in six files from the allocator to the accumulator. The waiting subtree saved 5%, in a layout
that isn't the default. The long ring for a replica's second subtree went [with handing layers over](handing-over-layers.md#why-it-was-removed). The stack stays, since the tree needs it,
and so does a lone replica's sum in place, which saves a whole float32 gradient.
