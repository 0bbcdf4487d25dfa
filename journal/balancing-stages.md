# Balancing stages and their chains

**Shares here are simulated,** but for the run in the last section. They are for `benchmarks/nine_billion.toml` on 64 hosts of 8 cores and 30.5 GiB. No bit changed.

## 1. Not every operation costs the same

Cuts balanced the stages' operations. But in the precision `int8`, attention and the output layer are in bfloat16.
[segment_times.py](experiments/segment_times.py) ran the 9B shapes' segments in turn, on one Zen 5 core of a busy machine, with 2,048 tokens:

| | GFLOP a CPU second | Cost against int8 | The planner now uses |
|---|--:|--:|--:|
| a feed-forward layer, in int8 | 291 to 322 | 1 | 1 |
| the output layer, in bfloat16 | 181, 190 | 1.6 | 1.7 |
| attention, less its projections | about 100 | 2.9 | 2.7 |
| Qwen3.5's delta rule, with its convolution and gates | about 45 | 6.7 | 5.4 |

[The 2B model's row](the-targets-row.md) gave 1.7 and 2.7. A processor without bfloat16 instructions has other ratios, which the cuts don't know.

| Rows, by `plan`'s model with these costs | Old cuts: the last stage's load, the share | New cuts |
|---|---|---|
| 192 of 2,048 | 1.43, 68% | 1.10, 80% |
| 128 of 8,192 | 1.35, 71% | 1.21, 74% |
| 48 of 2,048, AdamW on 16 hosts | 1.30, 60% | 1.15, 62% |

A load includes recomputation, and is over the mean without it. We had blamed memory for the uneven stages [on 16 real hosts](nine-billion-on-real-hosts.md), whose busiest had 1.4 times the mean work. Most of it was probably this.

## 2. A chain is as slow as its slowest host

Sixteen real hosts' mean speeds differed by a standard deviation of 10%, and an earlier 64 took from 3.9 to 13.2 s a row. With few spare slots, paths are nearly fixed chains of eight hosts, so nearly every chain has a slow one.
Putting each stage's lanes in order of speed gathers the slow hosts in one chain, which then claims fewer leaves.

In these simulations the cuts are even and the network is free. A host's speed also drifts by 8% over 100 s, a pass varies by 10%, and its reported time by 8%. Shares are of steps 2 to 4, in percent, over three seeds.
A cell has hosts that differ by 0, 12 and 22%.

| Lanes | 192 rows; 8, 7, 7, 7, 7, 6, 4 and 1 slots | 128 rows; 8, 7, 6, 5, 5, 3, 2 and 1 |
|---|---|---|
| never sorted | 83, 74, 64 | 83, 74, 58 |
| sorted at every claim | 58, 64, 65 | 50, 54, 59 |
| at every claim, swapping only for 10% | 71, 72, 73 | 61, 68, 67 |
| at every step | 79, 75, 73 | 79, 77, 72 |
| **at a step's start, if that promises 8%** | 83, 77, 73 | 83, 79, 72 |

We had guessed that sorting was free. But paths cross while the order changes, and leaves then queue. Lanes as wide as their replica is fast lost for the same reason: 10 to 11 points at 12%, with steady speeds.
Half as many slots again as are needed would gain about 8 points, for which these hosts have no memory.

## 3. The first quanta

They come from three leaves, which went through the model one after another. With stages a leaf takes as long as a whole row on one host: 33 s, or about 170 s at 8,192 tokens. Each stage also touched its memory only when the first leaf came.
Three chains now take one leaf each, and all hosts touch their memory at once. Without stages, a third of the replicas take each leaf. One row's time remains, since no backward pass can round before it.

## 4. What 64 real hosts showed

One run of 192 rows had the new cuts and first quanta, but not the sorted lanes. Steps 2 to 4 took 147 s, a share of 63%, where `plan` had said 118. The stages computed for 93 to 112 s, and no host used over 28.2 GiB.
Hosts in a stage differed by 12%. With their measured paces, the simulation gives these seconds:

| A hop between stages takes | 0.11 s, as on an idle link | 0.3 s | 0.6 s |
|---|--:|--:|--:|
| as it ran | 135 | 142 | 149 |
| lanes sorted | 127 | 132 | 144 |
| and one more slot in each of the first two stages | | 125 | |

So **slots were the limit.** We had counted a slot for each later stage, and none for a leaf that is on a link. No hop was timed; `plan` now takes three times an idle link's time.
A stage now recomputes until it has a quarter more slots. Shares in eight stages, with hosts that differ by 12% and a network that takes no CPU:

| Slots, over a steady pipeline's | 1 | 1.13 | **1.25** |
|---|--:|--:|--:|
| 192 rows of 2,048 | 77.4 | 82.4 | 83.6 |
| 128 rows of 8,192 | 69.0 | 70.0 | 71.1 |

On 16, 24 and 32 hosts it gained 1 to 4 points. But for 8,192 tokens on 64, the search then took 13 stages, at 65%. Its formula now charges 1% for each stage, and it takes eight again. None of this section's changes has run on real hosts yet.
