# Against PyTorch: the goals, and side runs

[The benchmarks](../docs/benchmarks.md#training-on-one-machine) have the tables and the method. We aimed at twice PyTorch's speed, and
missed in all but one case: PyTorch itself often runs at over half of these processors' peak.
[where-the-time-goes.md](where-the-time-goes.md) shows what is left.

## Against the goals

| Goal | Result |
|---|---|
| bf16: 2x on S and M | reached, within the noise, for S on 32 cores. Otherwise missed: 1.6 to 1.9x on S, and 1.4 to 1.7x on M |
| fp32: 2x on S, 1.5x on M | missed: 1.3 to 1.85x, and 1.2 to 1.4x |
| TP 4: 3x PyTorch's TP 4 x FSDP2 | met for S in bf16. Missed in fp32 (2.3x) and for M (1.8x) |
| TP 8: 85% of our best layout | missed: 78% on S in bf16 on Zen 4 (71,091 against 90,936 tokens/s), and 52 to 62% on Zen 5 |
| M in half of PyTorch's memory | met on Zen 5, and just missed on Zen 3. Missed on Zen 4, where PyTorch is fastest as one process and we take 1.6 to 2.4 times its memory |
| first step of S on 16 ranks in 1 s | met on Zen 4 (0.7 and 0.9 s); 1.2 s on Zen 3 |
| digests, checksums and checkpoints under 3% | met: 0.9% on S in fp32, and 1.4% in bf16 (`python -m benchmarks.overhead`), without the [checks of master weights and moments](../docs/reference/layout.md#corrupted-weights), which were measured apart |
| generation at 2x transformers | met for one prompt on 8 cores |
| nothing slower than PyTorch | met in training. Missed by `export` and a short prompt's first token, if imports aren't counted |

Loading the 2B checkpoint reached 60% of the disk's rate on Zen 5 and 76% on Zen 4, where the goal was 70%.

## Side runs

The Zen 4 machine's speed drifted with its other tenants. S in bf16 on 16 cores also ran at 90,936 tokens/s for us,
and at 58,370 for PyTorch, at other times.

On S with 16 Zen 3 cores, [the first complete commit](first-cluster.md) ran at 24,408 tokens/s (23,081-25,358) in 2.1 GiB.
Alternated with it five times, this version ran at 36,223 (32,953-39,099) in 1.3 GiB: a gain of 48%.

On 16 of a larger Zen 5 machine's 32 vCPUs, with the soak on eight others, and PyTorch in its best set-ups for Zen 4:

| Job | samebits, tokens/s | PyTorch | Ratio | Share of peak | GiB | First step, s |
|---|--:|--:|--:|--:|--:|--:|
| S bf16 | 102,816 (98,501-107,269) | 54,579 (53,416-57,025) | 1.88x | 56% / 30% | 1.3 / 5.2 | 1.1 / 8.5 |
| S fp32 | 60,582 (58,707-65,480) | 36,343 (35,601-38,627) | 1.67x | 60% / 36% | 1.3 / 2.1 | 1.1 / 6.7 |
| M bf16 | 5,034 (4,962-5,196) | 3,088 (2,727-3,258) | 1.63x | 59% / 36% | 11.3 / 4.8 | 8.6 / 14.2 |

## int8, and this version against 0.1.0

We set out to time S, M, GPT-2, 1B and six layers of the 2B model (`shapes/layers.toml`) on 16 quiet cores with VNNI and bf16 instructions.
Every quiet machine that we could get was a Zen 3, which has neither, so that table was not taken.

| Goal | Result |
|---|---|
| S and M: 2x in bf16, 3x in int8 | not measured with VNNI. On AVX2, M ran at 1.25x and 1.53x PyTorch's fp32 |
| 1B and the 2B model's layers: 1.5x and 2.2x | not measured |
| 75% of the bf16 peak on Zen 5 | not measured |
| no more memory than PyTorch's fastest set-up | not shown. M takes 12.9 GiB, up from 11.3. PyTorch took 15.0 here as four ranks, but 4.8 in its best set-up on Zen 4 |
| a gain from int8 on AVX2 | 23% on M and 4% on S between medians, both inside the noise |
| a sweep of PyTorch, with torchao | not done. torchao 0.18's int8 training compiles and runs on a CPU, but wasn't timed |

The first sweep was lost: it started PyTorch's bf16 without checking the processor, and no run had ended after eight minutes.

These are all the runs, in tokens/s and in their order, on 16 vCPUs with a peak of 69 to 73 GFLOP/s each. PyTorch is in fp32.

| Job | bf16 | int8 | 0.1.0 in bf16 | PyTorch |
|---|---|---|---|---|
| S, alone | 18,615; 20,781; 20,877 | 21,693; 17,176; 25,833 | 21,329; 16,571; 24,524 | |
| M, beside the next two | 1,421; 1,090; 1,130 | 1,388; 1,443; 1,356 | 1,102; 1,089; 1,804 | 828; 906; 988 |
| S, discarded | 17,277; 19,549; 20,666 | 22,731; 21,267; 20,914 | 23,824; 18,403; 18,525 | 16,245; 15,077; 14,711 |
| GPT-2, discarded | 1,547; 1,261; 1,353 | 1,341; 1,315; 1,488 | | 918; 909; 1,197 |

The last two rows are discarded because two threads of the driver shared the choice of version, so some of their bf16 runs may be
of 0.1.0, and GPT-2's check of digests never ran. M's runs can be told apart by their memory, and its digests equalled those at TP 2.
The machines were about a third slower than the Zen 3 of the earlier table.

**1,024 ranks.** `benchmarks.scale growth 64x16` ran once for each version, on two different machines. 0.1.0 started in 6.2 s and
stepped in 0.85 s. This version took 23.3 s and 1.98 s. The gap did not return with both on one machine, once each, over 5 steps:
10.1 s and 0.92 s for 0.1.0, and 6.1 s and 0.93 s for this version. The slow run is unexplained.
Generation in int8 was not timed.

## int8 on Zen 5

S and M were then timed on 16 Zen 5 vCPUs, beside the test suite; [the benchmarks](../docs/benchmarks.md#amd-zen-5) have the rows. They miss the goals:
1.8x against 2x in bf16, 2.1x and 2.4x against 3x in int8, 50% and 71% of the peak against 75%, and M takes 2.5 times PyTorch's memory. PyTorch wasn't
swept again, so these ratios may be too high. S gains only 17% from int8, probably because its output layer and its short leaves stay in bf16.
The 2B model's layers, in one run, came to 1.3x and 1.8x against 1.5x and 2.2x. GPT-2 and 1B were not timed.
