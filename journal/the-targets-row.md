# The target's row

One row of `benchmarks/target.toml`, in int8 at TP 8, took about 9.4 s on a host of 8 Zen 5 vCPUs. That is 42% of a quiet core's VPDPBUSD peak,
and the goal was to make it 1.25 times as fast with the same bits. **The goal was missed.** This is where the time goes, and what was gained.

## Most of the gap is not in the kernels

The vCPUs are hyperthreads. A loop of nothing but VPDPBUSD reached 900 GOP/s in their best moments, and a median of 530 to 810 in the minutes
in which we measured. Zeros and random operands ran alike. So that loop ran after every large call of a step, and each call's processor time was scaled to a
peak of 800. The row below is 26 times one measured layer and the output layer, on a busy machine, with no stealing and no waits. Only the first line changed, and its
two figures are from separate runs, both with the rounding fused:

| Seconds of a rank, at a peak of 800 GOP/s | Before | After | At the peak |
|---|--:|--:|--:|
| int8 products | 4.36 | 4.14 | 3.56 |
| attention, in bf16 | 0.88 | 0.88 | 0.61 |
| the output layer, in bf16 | 0.34 | 0.34 | 0.31 |
| rotating, quantizing and packing | 0.32 | 0.32 | |
| norms, SwiGLU, rotary, copies and the loss | 0.22 | 0.22 | |
| all | 6.12 | 5.90 | 4.48 |

- The 42% counts bf16 products against int8's peak. With every product at its own peak and nothing else, the row would show 89%. These 5.9 s are 68%.
- A block's scales take a multiplication and an FMA on the units that make the dot products, so an int8 product can't pass 94%. A tile with its operands in the
  first-level cache reaches 88%. In a step the products had 82%, and now have 86%.
- The rest of the 9.4 s is the sibling's share of the core, and waits. `experiments/row_time.py` measures both. With a peak of 714, waits and Python were 9% of a pass.
  With other processes on the cores, they were 15 to 23%.

So products at the tile's own limit would give 1.05 times, and halving all the packing and row kernels another 1.05. The waits were worth as much, and easier.

## What was kept

Every digest is unchanged. Variants took turns inside one run, call by call for processor time and pass by pass for wall time. The machine ran many other
processes throughout, so wall times moved by a third between runs, and single figures under 5% are within the noise.

| Change | Its own gain |
|---|---|
| A weight's product rounds its result into the integer sums (`matmul_rounded`) | the second kernel had 1.0 to 1.2% of a pass, and now has 0.05% |
| A rank takes whole rows of a pooled product whose operands are both packed | 3.5% of the processor time at TP 8, and 2% at TP 16; 3% of the wall time |
| Tiles ask for the next block of B across chunks, and past the end of a run of steps | 1 to 2% of the processor time with whole rows; without them it lost 1 to 3% |
| Short runs for packed products, in owners and thieves | none by itself: 0.99 of the wall time |
| Packing and sums for weight gradients move to where nobody waits for them | none by itself: 1.03 to 1.04 |
| The last two, with whole rows | 0.94 of the wall time, in two runs |
| Those, and one arrival for neighbouring writes | 0.92 |
| Stealing with two ranks for each core, at TP 16 on 8 cores | 0.95 to 0.97 of the wall time; 0.78 and 0.84 with several other processes on each core |

All but the fused rounding together, with `experiments/row_time.py`: milliseconds of a pass, in three alternated runs of the two commits, on 8 cores.

| | Before | After | Waits and Python, before | after |
|---|--:|--:|--:|--:|
| idle Zen 3, one layer, TP 8 | 1,297 (1,274-1,420) | 1,154 (1,093-1,188) | 68 | 28 |
| the same at TP 16 | 1,570 (1,539-1,717) | 1,309 (1,109-1,372) | 434 | 90 |
| very busy Zen 5, two layers, TP 8 | 1,069 (1,001-1,127) | 997 (880-1,070) | 158 | 88 |

That is 1.12, 1.20 and 1.07 times. The cores' peak also read 4 to 24% higher in the later commit's runs, so some of it may be luck. No idle Zen 5 was to be had, and the whole model was not timed.

**Whole rows.** The ranks had cut a pooled product into blocks of 1,024 x 640, which have the fewest lines to pack. But once both operands are packed,
that saves nothing, and it costs two barriers: a rank reads rows that others packed, and the norm after it reads columns that others wrote. We expected to pay
for removing them, since each rank then reads all of the weight. Instead the products got faster, from 677 to 719 GOP/s. Our guess is that a rank's own 256 rows
stay in its cache, where 1,024 rows of other ranks' panels came by seven times. With the other changes, a layer has 10 barriers, where it had 22.

**Fillers that waited.** Weight gradients fill the time in which a rank would wait for a slower one's attention. But their common operand was packed after attention,
by all ranks, so the filler itself waited for the slowest. Merging arrivals at first went too far, and put a wait before the MLP's fillers too.

**Fewer barriers make buffers live longer,** and left holes of 8% in the group's memory. Placing the largest buffers first leaves none, on every model that we tried. It takes five
times as long, so it runs only when the quick placement wastes over 1.5%. Without it, the 2B model's shared activations would have holes of 6%.

**Flags and spot checks.** A row's flags cover all its columns, and a spot check redoes only some. So it checks the sums, and not the flags.

## Faster quantizing

Packing for int8 takes about a quarter less time, with the same bits. That is about 1% of the row, and too little to show in a pass's wall time.

| | Before | After |
|---|--:|--:|
| `experiments/cold_packing.py` on an idle Zen 3 with AVX2, four alternated runs, µs | 4,733 (4,719-4,792) | 3,453 (3,377-3,575) |
| the same on a busy Zen 5, three runs | 3,151 (3,063-4,476) | 2,416 (2,052-2,512) |
| `pack` in a pass of three layers at TP 8 on that Zen 5, five runs of `row_time.py`, ms | 49 (48-56) | 40 (37-42) |
| those whole passes, ms | 1,044 (924-1,123) | 1,011 (890-1,168) |

With the kernels taking turns call by call and no stealing, all the calls of a step of one layer took 0.99 of their processor time, and those of S 0.98.
Each change by itself, on 11 or 12 operands from main memory, on one core of the busy Zen 5:

| Change | Time, over that without it |
|---|--:|
| Asking for the place of the next block's words, one with each word that is stored | 0.67 to 0.95 |
| Reading bfloat16 where it lies, in both layouts, with no panel in between | 0.84 to 0.95, and 1.18 on one small operand |
| After those two: asking for the output with PREFETCHW, and for the next leaf's first block | 0.66 to 1.02; the second helps only on short leaves |
| After those: asking for exactly the input's lines, into the first-level cache | 0.81 to 0.97 |
| Storing the halves of a word of A from the register, where GCC went through the stack | 0.95 to 0.98 for the transposed ones, and otherwise nothing |
| Steps of 128 lines for thieves, where they had 32. Timed as separate calls, on five operands | 0.74 to 0.96 |

An earlier try at each of the first two had gained little: 6% for prefetching the panel, and nothing from memory for reading columns in place. We don't know why.
It matters which block is asked for: the current one, during its own rotation, was as good along lines, but 5 to 25% slower than the next one across them.

**What the bits leave.** In a step of the GPT-2 shape in int8, the output layer is 228 of 446 ms of calls, and in S it is a quarter. It is in bf16, and runs at half the rate of
the int8 products beside it, as the instructions do. Three times PyTorch would need those steps 28% and 24% shorter. We found nothing of that size that keeps the bits.

**A race.** A thief read whether a part's operand was packed before it had taken any steps, and so sometimes beside the next job's write. A stale value only sized a share that it then failed to take.
ThreadSanitizer caught it on crowded cores, and the flag is now atomic.

## What gained nothing

| Tried | Result |
|---|---|
| unrolling a block's 32 words, or 16 | 3 to 4% slower beside a busy sibling; 8 words, the same |
| tiles of 6 x 4, 4 x 4, 8 x 3 and 12 x 2 vectors, again | within 4% of 8 x 2 from the second-level cache |
| prefetching B, or A too, into the first-level cache | none |
| blocks of B of 180 to 700 KB; chunks of 700 words; blocks of A of 192 to 512 rows | within 2%; chunks of 352 lost 7% |
| writing no output at all, which bounds what any epilogue could gain | 1 to 4% of a product |
| steps of 32 rows for thieves | none |
| PREFETCHW for a tile's output, and its addends into the first level | 7% of a product of depth 256 with an addend, by itself; none in steps |
| PREFETCHW for the row kernels' outputs; prefetching in `convert` | none |
| prefetching AdamW's weights and moments | 5 to 17% slower |
| every prefetch of every kernel into the first level | 0.6 to 0.8% of a step's calls, which is about the noise; it had been slower before |
| prefetching the panels that bf16 is packed into | 1 to 15% of `pack`, and none of a step |
| packing a weight inside its product | the same as packing it first |
| in attention, broadcasts inside the narrow tile's instruction, with an unrolled exp | 18% slower |
| pinning two ranks to each core | 9% slower without stealing; with it the same, but faster beside many other processes |

Runs of 64 rows of a packed product cost 1.5 to 5% more than one long run, and runs of 128 under 1%. That is why short runs are now the rule.

## Not built

- **One test of a tile's terms against the cap,** in place of one for each row. Rounding costs a product 2% in all, so that is under 0.5% of a row.
- **Weights quantized once a step.** They are half of the packing. With three rows a host, that would save under 2% for 3.7 GiB.
- **Results written straight into the group's memory.** The copies are 1% of a layer.
- **Strassen's trick on the integers,** which are exact. The sum of two needs nine bits.
- **Attention and the output layer in int8.** They are a fifth of the row, so that could gain a tenth. It would be another arithmetic, to be shown to learn as well.
