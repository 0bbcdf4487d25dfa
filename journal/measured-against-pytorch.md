# Against PyTorch: the goals, the sweep and every run

[The benchmarks](benchmarks-of-0.2.0.md#training-on-one-machine) have the current table and the method.
[where-the-time-goes.md](where-the-time-goes.md) shows what is left.

## Release 0.3.0 on Zen 5

The comparison ran twice on 16 of a machine's 32 vCPUs, two hours apart. [The benchmarks](../docs/benchmarks.md#one-host-against-pytorch) have the second, of the final source, except for billion, which ran only in the first.
This is the first. It predates the faster quantizing and gpt2's smaller layout in bf16, and a build ran on other cores during layers.

| Job | PyTorch | Ours, bf16 | Ours, int8 | Times PyTorch: bf16, int8 | GiB: PyTorch, bf16, int8 |
|---|--:|--:|--:|--:|--:|
| S | 48,785 (44,291-49,494) | 90,781 (87,554-90,791) | 111,247 (105,308-122,513) | 1.86, 2.28 | 5.5, 1.3, 1.7 |
| M | 2,861 (2,682-2,994) | 5,500 (5,161-5,551) | 7,421 (7,252-7,562) | 1.92, 2.59 | 4.8, 10.7, 10.7 |
| gpt2 | 3,740 (3,342-3,824) | 5,604 (5,594-5,982) | 8,058 (7,947-8,777) | 1.50, 2.15 | 3.8, 6.8, 5.8 |
| layers | 716 (675-768) | 1,007 (996-1,054) | 1,261 (1,229-1,294) | 1.41, 1.76 | 10.6, 12.5, 12.5 |
| billion | 348 (341-365) | 527 (525-543) | 747 (731-755) | 1.51, 2.14 | 21.8, 23.2, 23.3 |

**Three times in int8 is missed on every shape,** and twice in bf16 is met only on M, in one of the two. The ratios are about those of 0.2.0 below, and they move by up to a fifth between the two comparisons.
S in bf16 fell by 12%, so we alternated the two sources: 83.5, 87.6 and 79.6 thousand tokens/s before, and 85.2, 87.1 and 77.1 after. That fall was the machine's.

## Release 0.2.0 on Zen 5

All of this ran on 16 of a machine's 32 vCPUs, with tests on the others throughout.

### Its goals

| Goal | Result |
|---|---|
| S and M: 2x in bf16 | met on M, at 2.13x, though its slowest run is at 1.91x. Just missed on S, at 1.93x |
| S and M: 3x in int8 | missed: 2.45x and 2.66x |
| the 2B model's layers: 1.5x in bf16, 2.2x in int8 | just missed in bf16, at 1.48x. Missed in int8, at 1.89x |
| 1B: the same | missed: 1.41x and 1.94x. Our three runs in bf16 span 1.15x to 1.64x, the widest of any row |
| 75% of the bf16 peak, in bf16 | missed: 53% on S, 71% on M, 54% on gpt2, 63% on the layers and 64% on 1B |
| no more memory than PyTorch's fastest set-up | missed: 2.3 times as much on M, 1.6 on gpt2 and 1.07 on 1B. At TP 4 with a small micro-batch, M and gpt2 take 1.06 and 1.07 times as much, at 1.6x its speed, in single runs |
| faster generation in int8 | not shown: 153 tokens/s against 122 to 138 in bf16, where one run's range reached 150 |

The load beside the runs may favour us: PyTorch's best set-up is mostly 16 pinned threads, which wait for the slowest. It ran 1B at 344 tokens/s here, and at 440 on an idle Zen 4.
We expected TP 4 alone to bring our memory down to PyTorch's. It left 1.4 times as much, until the micro-batch was cut too.

### The sweep

One run each of `benchmarks.tune --precision bf16 --seconds 4`, which times eight steps of S and two of the others. All have `fused=true`.
The peak moved between 272 and 331 GFLOP/s a core from one run to the next, so gaps under 15% are ties. We took the highest figure anyway.

| Job | Set-up | Tokens/s | GiB | Peak |
|---|---|--:|--:|--:|
| S | `allocator=tcmalloc compile=model` | 48,740 | 5.4 | 331 |
| S | `allocator=tcmalloc` | 46,144 | 5.2 | 304 |
| S | `allocator=tcmalloc micro=2` | 43,989 | 5.1 | 327 |
| S | `threads=2` | 42,264 | 3.6 | 323 |
| S | `threads=4` | 41,606 | 2.5 | 307 |
| M | `threads=16 micro=8` | 2,886 | 4.6 | 326 |
| M | `threads=2 micro=2` | 2,741 | 26.1 | 278 |
| M | `threads=4 micro=2` | 2,649 | 13.2 | 295 |
| M | `threads=16 micro=4` | 2,522 | 3.9 | 291 |
| M | `threads=16 micro=8 int8=model` | 1,590 | 7.6 | 294 |
| gpt2 | `threads=16 micro=16` | 3,534 | 3.8 | 310 |
| gpt2 | `threads=4` | 3,253 | 9.3 | 310 |
| layers | `threads=16 allocator=tcmalloc` | 653 | 10.9 | 289 |
| layers | `threads=16` | 629 | 11.4 | 286 |
| layers | `threads=16 micro=1` | 591 | 12.5 | 295 |
| layers | `threads=8` | 582 | 24.5 | 272 |
| layers | `threads=8 strategy=fsdp2 collectives=all_to_all` | 541 | 19.0 | 296 |
| billion | `threads=16` | 331 | 21.8 | 326 |
| billion | `threads=4 strategy=fsdp2 collectives=all_to_all` | 257 | 43.7 | 274 |

We had guessed that Zen 4's winners would flatter us here, and that more ranks would suit uneven vCPUs better than 16 threads. They didn't: the only changes are
compiling the whole model for S (6%) and tcmalloc for the layers (4%), both ties. torchao's int8 ran M at 55% of the same set-up in bf16, so it wasn't tried on the layers.
One rank a core wasn't tried beyond S, for lack of memory: eight ranks of M already take 26 GiB. Nor was compiling the whole model.

### Every run

Tokens/s, in their order. A round is our bf16, our int8 and then PyTorch's bf16. No run was discarded.

| Job | Peak, GFLOP/s a core | Timed steps | samebits | PyTorch |
|---|--:|--:|---|---|
| S fp32 | 168 | 17 | 54,229; 57,226; 55,696 | 31,951; 33,283; 33,880 |
| S bf16 | 305 | 17 | 91,224; 91,731; 97,490 | 49,043; 47,553; 47,647 |
| S int8 | 305 | 17 | 115,616; 118,991; 116,954 | |
| M bf16 | 330 | 2 | 5,964; 6,163; 5,359 | 2,979; 2,759; 2,804 |
| M int8 | 330 | 2 | 7,462; 7,395; 7,572 | |
| gpt2 bf16 | 335 | 2 | 5,902; 6,247; 5,794 | 3,846; 3,768; 3,835 |
| gpt2 int8 | 335 | 2 | 7,889; 7,226; 7,932 | |
| layers bf16 | 309 | 2 | 940; 966; 1,000 | 656; 654; 645 |
| layers int8 | 309 | 2 | 1,117; 1,244; 1,235 | |
| billion bf16 | 297 | 2 | 565; 396; 484 | 333; 344; 363 |
| billion int8 | 297 | 2 | 740; 613; 666 | |
| M bf16, TP 4 | 328 | 2 | 5,034 | |
| M int8, TP 4 | 328 | 2 | 7,191 | |
| gpt2 bf16, TP 4 | 334 | 2 | 6,324 | |
| gpt2 int8, TP 4 | 334 | 2 | 8,088 | |

The rows at TP 4 had the digests of the default layouts. PyTorch's first run of S in fp32 had a cold compiler cache, and its first step took 32 s.

Generation, by `benchmarks.generate --tokens 32 --cores 8`, in its order. Each row is three alternated runs, with samebits / uncompiled transformers.

| Precision | samebits, tokens/s | transformers | First token, s | The same from the launch |
|---|--:|--:|--:|--:|
| int8 | 153 (149-159) | 40 (28-43) | 2.14 / 0.39 | 2.90 / 6.24 |
| bf16 | 138 (125-150) | 30 (28-36); compiled, 40 (35-42) | 2.10 / 0.42 | 2.78 / 6.61 |
| fp32 | 88 (82-97) | 25 (23-25) | 1.85 / 0.63 | 2.56 / 6.10 |
| bf16 | 122 (115-135) | 30 (29-31) | 1.97 / 0.41 | 2.61 / 5.00 |
| bf16, release 0.1.0 | 138 (132-139) | 43 (34-45) | 1.39 / 0.38 | 1.65 / 4.64 |
| bf16 | 138 (119-145) | 30 (30-31) | 2.05 / 0.47 | 2.59 / 6.30 |

The first token comes about 0.6 s later than in 0.1.0, and 1 s later from the launch. The machine was quieter during 0.1.0's row, to judge by transformers' rate,
which may explain a part. We didn't look for the cause.

### Before the last work on products and attention

On 16 of 32 vCPUs, with the test suite on the others for S and part of M. PyTorch ran in bf16, in the set-ups that were best on Zen 4, and for the
2B model's layers in the 1B model's. The peak is bf16's in every row,
from a loop that read up to 8% low on Zen 5, so these shares are that much too high.

| Job | samebits, tokens/s | PyTorch | Ratio | Of peak FLOP/s | GiB | First step, s |
|---|--:|--:|--:|--:|--:|--:|
| S bf16 | 82,707 (80,209-84,685) | 45,209 (44,809-45,665) | 1.83x | 50% / 27% | 1.3 / 5.2 | 1.9 / 12.8 |
| S int8 | 96,955 (94,144-97,521) | the same | 2.14x | 58% / 27% | 1.7 / 5.2 | 1.5 / 12.8 |
| M bf16 | 5,378 (5,095-5,645) | 2,952 (2,757-2,959) | 1.82x | 71% / 39% | 12.0 / 4.8 | 7.5 / 14.0 |
| M int8 | 7,049 (6,717-7,249) | the same | 2.39x | 93% / 39% | 12.1 / 4.8 | 5.6 / 14.0 |
| six layers of the 2B model at TP 16, bf16, one run | 865 | 666 | 1.30x | 58% / 45% | 12.9 / 11.7 | 11.2 / 51.8 |
| the same in int8, one run | 1,184 | the same | 1.78x | 80% / 45% | 12.9 / 11.7 | 8.7 / 51.8 |

## int8, and this version against 0.1.0

This was the first attempt at the comparison above. We set out to time S, M, GPT-2, 1B and six layers of the 2B model (`shapes/layers.toml`) on 16 quiet cores with VNNI and bf16 instructions.
Every quiet machine that we could get was a Zen 3, which has neither, so that table had to wait.

On AVX2, M ran at 1.25x PyTorch's fp32 in bf16, and at 1.53x in int8. Between medians, int8 gained 23% on M and 4% on S, both inside the noise.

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

## Release 0.1.0

We aimed at twice PyTorch's speed, and missed in all but one case: PyTorch itself often runs at over half of these processors' peak.
Pairs are samebits / PyTorch, and a figure with a range is the median of three runs. In the TP 4 rows, PyTorch uses its TP with FSDP2.
Shares of the bf16 peak on Zen 5 are up to 8% too high, as above.

### Its goals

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

### AMD Zen 4

On an otherwise idle machine with 32 vCPUs, AVX-512 and bf16 instructions.

| Job | Cores | samebits, tokens/s | PyTorch | Ratio | Of peak FLOP/s | GiB | First step, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| S bf16 | 16 | 77,632 (77,302-83,405) | 47,396 (44,141-48,125) | 1.64x | 61% / 37% | 1.3 / 5.2 | 0.9 / 6.9 |
| S bf16 | 32 | 116,143 (110,943-141,012) | 57,878 (55,776-57,955) | 2.01x | 59% / 30% | 2.4 / 3.7 | 0.6 / 5.9 |
| S fp32 | 16 | 48,861 (48,293-49,915) | 37,710 (36,994-37,821) | 1.30x | 74% / 57% | 1.2 / 1.8 | 0.7 / 4.8 |
| S fp32 | 32 | 88,660 (74,500-89,634) | 48,014 (47,073-63,273) | 1.85x | 72% / 39% | 1.7 / 4.8 | 0.7 / 5.9 |
| M bf16 | 16 | 4,826 (4,731-4,877) | 3,330 (3,330-3,391) | 1.45x | 81% / 56% | 11.3 / 4.8 | 5.6 / 9.2 |
| M bf16 | 32 | 8,349 (8,116-8,725) | 6,099 (3,941-6,323) | 1.37x | 72% / 53% | 14.2 / 6.4 | 3.8 / 7.7 |
| M fp32 | 16 | 2,618 (2,578-2,629) | 2,158 (2,152-2,163) | 1.21x | 88% / 72% | 12.1 / 6.5 | 8.3 / 12.2 |
| M fp32 | 32 | 4,998 (4,939-5,028) | 4,139 (4,006-4,198) | 1.21x | 84% / 69% | 14.5 / 9.4 | 4.9 / 8.7 |
| S bf16, both at TP 4 | 16 | 75,470 (64,598-78,242) | 23,879 (20,439-25,043) | 3.16x | 57% / 18% | 0.9 / 5.2 | 0.7 / 6.1 |
| M bf16, both at TP 4, one run | 16 | 4,688 | 2,546 | 1.84x | 79% / 43% | 8.1 / 28.4 | 5.4 / 17.6 |
| odd bf16 | 16 | 51,932 (51,671-52,698) | 31,873 (31,042-33,198) | 1.63x | 69% / 42% | 1.8 / 1.2 | 0.7 / 4.0 |
| short bf16 | 16 | 97,880 (97,793-98,590) | 61,185 (60,510-62,253) | 1.60x | 70% / 44% | 1.3 / 5.2 | 0.7 / 6.0 |
| long bf16 | 16 | 66,763 (66,614-66,785) | 47,816 (47,581-47,927) | 1.40x | 70% / 50% | 2.6 / 7.1 | 1.3 / 7.0 |
| gpt2 bf16 | 16 | 5,959 (5,921-5,966) | 4,661 (4,659-4,680) | 1.28x | 78% / 61% | 6.2 / 3.8 | 2.4 / 5.7 |
| classifier bf16 | 16 | 101,220 (99,488-106,347) | 83,947 (80,999-84,382) | 1.21x | 75% / 62% | 1.1 / 0.9 | 0.6 / 3.4 |
| billion bf16 | 16 | 479 (474-480) | 440 (436-447) | 1.09x | 80% / 74% | 29.3 / 22.0 | 14.3 / 25.3 |

The classifier's tokens are rows. samebits chose TP 2 for gpt2, TP 4 for billion, and otherwise TP 1.
The 32-core rows of S are the noisiest: against PyTorch's best single run they would be 1.8x and 1.4x.

### AMD Zen 5

On 8 vCPUs that other tenants share.

| Job | samebits, tokens/s | PyTorch | Ratio | Of peak FLOP/s | GiB | First step, s |
|---|--:|--:|--:|--:|--:|--:|
| S bf16 | 52,728 (51,826-63,540) | 32,003 (31,518-36,501) | 1.65x | 55% / 34% | 0.9 / 3.2 | 1.0 / 8.1 |
| S fp32 | 37,997 (31,366-42,639) | 24,229 (22,127-25,637) | 1.57x | 71% / 46% | 0.8 / 3.8 | 0.9 / 7.3 |
| S fp32, PyTorch without tcmalloc | 33,786 (28,514-41,167) | 23,422 (21,397-23,798) | 1.44x | 70% / 48% | 0.8 / 4.2 | 1.2 / 8.5 |
| M bf16 | 3,557 (3,367-3,708) | 2,082 (1,928-2,342) | 1.71x | 77% / 45% | 9.0 / 26.2 | 7.8 / 19.7 |
| M fp32 | 1,693 (1,562-1,829) | 1,350 (1,215-1,353) | 1.25x | 71% / 57% | 9.3 / 28.5 | 12.7 / 30.8 |
| S bf16, both at TP 4 | 45,143 (41,762-45,165) | 13,623 (12,998-14,467) | 3.31x | 46% / 14% | 0.5 / 5.7 | 1.0 / 8.6 |
| S fp32, both at TP 4 | 23,310 (23,206-29,677) | 10,216 (10,183-10,427) | 2.28x | 49% / 21% | 0.6 / 6.8 | 1.1 / 8.4 |

### AMD Zen 3

On an otherwise idle machine with 32 vCPUs and AVX2. Without bf16 instructions, our bf16 runs at the speed of our
fp32, and PyTorch's at a fifteenth of its own, so only fp32 is shown.

| Job | Cores | samebits, tokens/s | PyTorch | Ratio | Of peak FLOP/s | GiB | First step, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| S fp32 | 16 | 32,343 (31,977-32,468) | 19,566 (19,240-21,012) | 1.65x | 67% / 40% | 1.3 / 6.4 | 1.2 / 8.4 |
| S fp32 | 32 | 47,772 (46,456-48,384) | 33,602 (33,172-34,200) | 1.42x | 49% / 35% | 1.8 / 4.4 | 1.0 / 8.3 |
| M fp32 | 32 | 2,555 (2,550-2,801) | 1,784 (1,748-1,890) | 1.43x | 65% / 45% | 14.5 / 28.7 | 8.1 / 16.8 |

PyTorch ran as `--peer fused=true` on 16 cores, and as `--peer "threads=4 micro=2 fused=true"` on M.
As one process it was 3% slower on M, in 9.3 GiB.

### Generation

Tokens/s for one prompt of SmolLM2-135M, on 8 Zen 4 cores, with other work on the others.

| Precision | samebits | transformers | Compiled | Ratio to compiled |
|---|--:|--:|--:|--:|
| `fp32` | 67 (56-79) | 17 (17-20) | 20 (19-21) | 3.3 |
| `bf16` | 125 (112-126) | 25 (23-32) | 48 (41-52) | 2.6 |

### Side runs

The Zen 4 machine's speed drifted with its other tenants. S in bf16 on 16 cores also ran at 90,936 tokens/s for us,
and at 58,370 for PyTorch, at other times.

On S with 16 Zen 3 cores, [the first complete commit](first-cluster.md) ran at 24,408 tokens/s (23,081-25,358) in 2.1 GiB.
Alternated with it five times, 0.1.0 ran at 36,223 (32,953-39,099) in 1.3 GiB: a gain of 48%.

On 16 of a larger Zen 5 machine's 32 vCPUs, with the soak on eight others, and PyTorch in its best set-ups for Zen 4:

| Job | samebits, tokens/s | PyTorch | Ratio | Share of peak | GiB | First step, s |
|---|--:|--:|--:|--:|--:|--:|
| S bf16 | 102,816 (98,501-107,269) | 54,579 (53,416-57,025) | 1.88x | 56% / 30% | 1.3 / 5.2 | 1.1 / 8.5 |
| S fp32 | 60,582 (58,707-65,480) | 36,343 (35,601-38,627) | 1.67x | 60% / 36% | 1.3 / 2.1 | 1.1 / 6.7 |
| M bf16 | 5,034 (4,962-5,196) | 3,088 (2,727-3,258) | 1.63x | 59% / 36% | 11.3 / 4.8 | 8.6 / 14.2 |
