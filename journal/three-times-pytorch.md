# Three times PyTorch on one host

**The goal** was a whole step in int8 at three times tuned PyTorch's bf16 on six shapes, with no bit changed and in no more memory. **Both are missed.**
The update became a quarter cheaper and Muon's products 4 to 11% faster, but whole steps in int8 can't be told from release 0.4.0's.
The gain that shows is [`int8-full`'s](../docs/guides/precision.md), which changes bits. [The benchmarks](../docs/benchmarks.md#one-host-against-pytorch) have the tables.

Unless it says otherwise, a figure is from four Zen 4 vCPUs of a busy machine, whose hypervisor at times took 45% of their time. So I compared CPU times where I could.
To fit four cores, all shapes but S were cut to between one and three layers, with the vocabulary cut in proportion.

## Where we stood

Tokens/s in int8 through `samebits train`, one run each, with equal digests between the releases. No difference between them is beyond the noise, though integer sums now save every step.

| | S | M | gpt2 | layers | billion | vocabulary |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 25,538 | 5,402 | 4,467 | 1,605 | 1,643 | 1,907 |
| before this work | 23,855 | 5,563 | 4,661 | 1,609 | 1,914 | 2,096 |
| 0.4.0 with integer sums | 22,917 | 4,762 | 3,572 | 1,409 | 1,313 | 2,166 |
| before this work, with integer sums | 22,523 | 5,232 | 3,954 | 1,745 | 1,323 | 1,820 |

## The roofline

A core's instruction peak is 456 GOP/s in int8 and 229 in bf16. These are percentages of `perf`'s samples over whole steps, before this work:

| | S | M | gpt2 | billion | vocabulary |
|---|--:|--:|--:|--:|--:|
| int8 tiles | 35 | 44 | 26 | 64 | 14 |
| bf16 tiles, which are the output layer's | 19 | 25 | 44 | 8 | 43 |
| attention | 10 | 8 | 2 | 3 | 33 |
| packing and quantizing | 11 | 7 | 5 | 5 | 2 |
| the products' loops and epilogues | 4 | 2 | 3 | 2 | 1 |
| BLAKE3 and xxHash | 1 | 1 | 2 | 5 | 1 |
| Python and NumPy | 6 | 3 | 4 | 5 | 1 |
| row kernels, Linux, spinning and the rest | 14 | 10 | 14 | 8 | 5 |

Beside those samples, the cores were idle or taken away for 9% of the time in billion, and 16% in gpt2. I couldn't tell TP's own waits from the hypervisor's, so those waits remain unmeasured.

Large int8 products ran at 80 to 88% of the peak, where the blocks' scales allow 94%, and bf16 products at about 90%. Those of TP 16 were only a little slower.
The first three rows are the arithmetic that `int8` defines. If the other rows were free, steps would be 1.1 to 1.6 times as fast, and 1.33 times on billion, which needs 1.4.
So with the same bits, the goal needs most other work to vanish on the small shapes, and all of it and the waits on the large ones.

## What was kept

Nanoseconds of CPU time for a parameter, on a layer of the 2B model with a narrower MLP. Old and new ran side by side three times, with equal digests.

| Change | Part | Before | After |
|---|---|--:|--:|
| stretches of 131,072 values, in place of 32,768 | AdamW's update, with checksums and digest | 6.8 (6.6-7.0) | 5.0 (5.0-5.7) |
| | the same with integer sums | 7.9 (7.7-8.2) | 6.1 (5.9-6.2) |
| one call for the squares of a run of equal blocks | the gradient's norm | 0.65 (0.63-0.68) | 0.34 (0.29-0.34) |

Stretches had been sized for the second-level cache, but Python's work for each cost more than that cache saved. Two and four times the new size gained 5% more, in single runs.
BLAKE3 is now half of the update. Together the two changes should be 2% of a step of billion, and more for experts with few rows. I didn't time experts again.

| Change | Its own gain |
|---|---|
| [Muon's right operands are packed once](muon.md#strips-on-shared-panels) | 4 to 11% of Newton-Schulz |
| An activation computes four vectors before it stores any | In one run of each model, SwiGLU went from 8.6 to 6.9 ms and its backward from 4.8 to 4.6. GELU went from 8.5 to 7.5, and from 5.5 to 4.7. That is under 1% of a step. |
| In `int8-full`, an activation's backward call recomputes its result, as in the other precisions | One call in three goes. By the profile that was 1.3% of a step of S. It wasn't timed apart. |

## What failed

| Tried | Result |
|---|---|
| The int8 tile prefetches B into the first-level cache | Products took 0.99, 1.02 and 1.01 times as long in billion, S and M. |
| Outputs are prefetched along rows, a row of tiles ahead | 1.02, 1.05 and 1.00 times |
| GCC's `-fschedule-insns -fsched-pressure` | Activations gained no more than from the order above, and int8 products took 2 to 6% longer. |
| An owner scales, measures and clears its integer sums a stretch at a time | 2.6 to 3.0 ns a parameter, against 2.5 to 3.0. NumPy's cast and broadcast take 0.45 ns even in cache. |

**Wrong guesses.** I expected the update to ask for new pages in every step, since 14% of a short run with experts went into clearing pages. Three quarters of that fell
in three of the run's first six periods of 3 s, so it is probably first touches and the first saves. I also expected much from quantizing. It does 4.3 to 5 billion values a second
in cache and 2.4 to 4 from memory, where its instructions allow about 8.

| Not built | Why |
|---|---|
| a tile of 6 x 4 | It needs other panels in every user of `pack`. The tile has at most 6% left to give, and [6 x 4 lost to held rows](int8-products.md#near-the-tiles-own-limit) on a core of its own. |
| AdamW, checksums and BLAKE3 in one C loop | It needs our own BLAKE3, for an estimated 2% of a step. |
| norms and activations inside products | All row kernels together are 2% of billion and 8% of S, and fusing would save only their trips to memory. |

## Beside the passes, on many hosts

On 16 real hosts a row of the 2B model took 21 s, and 12 s alone. [beside_the_passes.py](experiments/beside_the_passes.py) times each part on four hosts of one machine, in one run.
The last column is a projection to one of 16 hosts with 8 cores like these.

| Work | A host does it for | ns a parameter | Seconds a step |
|---|---|--:|--:|
| Newton-Schulz, at about 175 GFLOP/s | a sixteenth of the matrices | | 3.6 |
| decoding and checking new weights | nearly all parameters | 1.5 | 0.4 |
| coding its sums, and adding those that it gets | about all parameters | 1.3 | 0.3 |
| scaling, saving sums, momentum, the update, and coding weights | a sixteenth | 16 | 0.25 |

That explains half of the 9 s, and Muon is four fifths of it. Those hosts' vCPUs also carried the network's tunnel and full saves, which this probe lacks.
Muon's products are at three quarters of the bf16 peak. So its share falls only with more rows a step, or with Newton-Schulz in int8 under a new name.

## Memory

No change to int8's memory was made. The large shapes already have their smallest layout that doesn't recompute, and hold a bfloat16 copy of the weights.
`int8-full` brings billion level with PyTorch. M holds its whole batch at once, and a smaller micro-batch at TP 4 took it from 8.8 to 5.7 GiB in `int8-full`, for 5% of its speed on Zen 3.
That is over the 3% that the planner trades for memory, and [faster cores lost more](choosing-a-layout.md#on-zen-5-against-pytorch), so its choice stays.

## The table against PyTorch is still owed

The idle machine that I could get was a Zen 3, on which PyTorch's bf16 is no fair peer. It gave the comparison with 0.4.0. On the Zen 4 machine I had 16 vCPUs for 14 minutes, with other work on the other 16.
These are all those runs, in tokens/s. The time ran out before the rest.

| Job | PyTorch | int8 | `int8-full` | Time that the hypervisor took |
|---|--:|--:|--:|--:|
| M | 1,812 | 4,993 | 5,614 | under 1% |
| gpt2 | 2,154 | 5,198 | 7,032 | under 1% |
| layers | 386 | 623 | 542 | 12% |
| billion, with no saves until the end, for lack of disk | 147 | 579 | 596 | 11% |
| vocabulary | 515 | 971 | | 2% |

**Don't quote these ratios.** They run from 1.4 to 4.1, and the ones over 3 come from a slow peer: on an idle Zen 4, [PyTorch ran](benchmarks-of-0.2.0.md) M at 3,330, gpt2 at 4,661 and billion at 440.
Two or three rounds of the cut shapes on four busy cores were as unsteady, with 1.5 to 3.5 times PyTorch in int8, and 1.6 to 3.9 in `int8-full`.

PyTorch's set-up for the new shape was tuned only on its cut form, in single runs. With compiled blocks it made 938 and 934 tokens/s, with the whole model compiled 954, uncompiled 855, and with tcmalloc 735.

A run makes two full saves as soon as it starts, and the large shapes time only steps 3 and 4. So their figures can include a save that a long run makes every seven minutes. I didn't measure how much that costs them.
[six_shapes.py](../benchmarks/six_shapes.py) takes `int8:checkpoint.every=100` as a side, for whoever next has idle cores.

## The table for 0.6.0

These are all the runs, in tokens/s, on 16 vCPUs of a Zen 5. The other 16 were busy in each cell's first run, which the manual leaves out, and idle after it. Nothing was tuned.
The table of 0.5.0, from a busy Zen 4, gave 1.9 to 2.4 in int8, and 2.6 to 3.2 in `int8-full`.

| Job | PyTorch | int8 | `int8-full` |
|---|--:|--:|--:|
| S | 44,491; 52,032; 56,851 | 103,968; 118,856; 123,068 | 101,814; 117,694; 130,142 |
| M | 3,111; 3,559; 3,321 | 8,255; 8,263; 8,022 | 9,894; 8,511; 8,769 |
| gpt2 | 4,152; 4,025; 3,915 | 9,973; 8,429; 7,750 | 10,642; 10,056; 10,824 |
| layers | 744; 797; 736 | 1,417; 1,390; 1,277 | 1,617; 1,449; 1,301 |
| billion | 365; 392; 424 | 781; 744; 707 | 786; 801; 683 |
| vocabulary | 842; 803; 745 | 1,476; 1,646; 1,569 | 2,156; 2,231; 2,169 |

## The table for 0.7.0

Three hosts of 8 Zen 5 vCPUs each had 24 minutes. These are all the runs, in tokens/s. Each job's last digest was the same in its three runs. The hypervisor took at most 4% of the time.

| Job | PyTorch | `int8-full` | `int8-max` |
|---|--:|--:|--:|
| S | 32,044; 32,748; 29,835 | 79,663; 70,645; 76,535 | 77,089; 75,930; 80,233 |
| M | 1,839; 1,934; 2,114 | 5,234; 5,525; 4,426 | 5,605; 5,633; 5,293 |
| gpt2 | 2,678; 3,483; 2,347 | 5,716; 6,554; 6,102 | 4,288; 5,795; 5,662 |
| layers | 396; 396; 398 | 1,039; 1,063; 1,017 | 922; 954; 953 |
| billion | 179; 192; 206 | 460; 440; 437 | 439; 491; 441 |
| vocabulary | 599; 565; 511 | 1,294; 1,287; 1,235 | 1,321; 1,337; 1,366 |

Against PyTorch's best run, the medians of `int8-full` are 2.3, 2.5, 1.8, 2.6, 2.1 and 2.1 times as fast. These hosts have half of the cores of 0.6.0's table, and the two large jobs didn't save, so the tables show no gain between the releases.

I expected `int8-max` to win on `layers`, which has rows of 2,048. It lost in every round, as it did on gpt2. It always ran just after `int8-full`, so the order may play a part. Heads of 80 and 64 also leave its blocks of 128 part empty. Neither guess was tested.

| Goal | Measured on Zen 5 | |
|---|---|---|
| three times PyTorch on each shape | 2.3 to 2.7 in `int8-full`, and 2.1 to 2.9 in `int8-max` | missed on all |
| 2.5 times with AMX | | no such machine could be had |
| Muon in 60% of the time | 0.182, 0.162 and 0.159 s against 0.276, 0.256 and 0.242 on 2,560 squared; 0.301, 0.297 and 0.294 against 0.472, 0.483 and 0.461 on 2,560 by 7,168 | 61 to 66%: missed |
| LoRA at twice PEFT | 440, 475 and 474 against 232, 236 and 221 | 2.0: just met |
| a held-out pass at twice transformers | 1,153, 1,289 and 1,503 against 451, 477 and 481 | 2.7: met, but the peer is not compiled |
| decoding at 1.1 times llama.cpp | 32.7, 32.8 and 43.3 tokens/s on 1.1B; 173, 142 and 139 on 135M | llama.cpp was not run there |
| `from_torch` adds half of its 20 to 45 s | 18.3, 16.3 and 17.5 s, on 135M | [nothing was changed](limits-of-the-kernels.md#the-start-of-an-import): missed |

Muon's figures are Newton-Schulz alone, by `experiments/next_precision/muon_times.py 8 2560x2560 2560x7168`. Each is the best of three, and an Ice Lake gave the same bits.
