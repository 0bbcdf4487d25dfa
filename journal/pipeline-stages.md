# Pipeline stages

**Built, and run on one machine with hosts as processes.** Nothing here ran on a cluster, and no model of billions of parameters has taken a step in stages.
[The last section](#what-remains) lists what remains.

## The problem

Every host held all the weights and a whole accumulator. `plan` refused an 8.9B Llama on any number of hosts of 32 GiB: with integer sums the weights and sums alone
are about 50 GiB. A review worked out that ZeRO-3 would send 36 to 107 GB from each host in a step, against about 3 for stages, so we didn't build it.
[Handing over layers](handing-over-layers.md) had shown that a cut needn't change a bit. It went because it didn't cure jitter, which says nothing of memory.

## Decisions

| Question | Chosen | Why, and what lost |
|---|---|---|
| What is a stage? | a range of the whole graph's nodes | A smaller `Graph` would make its last linear layer an output layer, and so change its precision and its optimizer. |
| Which cuts are legal? | those that only unsplit values of the batch cross, and no gradient of a value that a layer with a weight has already read | The old rule allowed no earlier reader at all, and so no cut under a skip connection. A running sum keeps the order of additions, but the column-parallel readers' shared product can't be split. |
| Metrics | they cross the cuts, and the last stage reports all | Giving each to its own stage would need a scorer and a tally in every stage, to save 8 bytes a row. |
| A penalty on all weights | the last stage holds them all | We had meant to refuse it. It is only the case of tied weights, so it works, and the planner counts its memory. |
| Tied weights | each stage ships its own sums, and the owner keeps a total for each | A frame then still counts up to the step's leaves. It costs the owner one more shard of that weight. |
| Slots | one arena: the scratch, and then the slots. A program is lowered for each slot. | Each half of a pass gets its own barriers, since another pass may come between them. With one slot the program is the old one. |
| When is a replica's step over? | rank 0 tells it its count of leaves, when the last is given out | Quotas fixed at the step's start would need no such message, but a first stage could no longer claim. |
| Who picks a TP group's next pass? | its first rank, by a message | Ranks' parts of a frame arrive at different times, so each would choose differently. |
| Priority on the link | activations are no bulk frames | Those skip the send window's queue, and go to other peers than sums do. No new queue was needed. |

A replica has one accumulator. With a delay, it begins a forward pass of step t + 1 only after all its forward passes of step t. Otherwise the later step could fill
its slots with leaves whose backward passes must wait for an earlier leaf that has no slot.

## Routing

These are **simulated** shares of the hosts' summed rates, in percent, from `experiments/routing_policies.py`. It runs the real `Router` and `PassOrder`. A row takes 33 s, a hop 0.12 s and an
update 12 s. Hosts differ by 10%, and passes by 10% more. The cuts are perfectly balanced, and the network costs no CPU. Each figure is a mean of three seeds.
A cell has: no delay and twice the needed slots; then a delay with 1, 1.5 and 2 times the needed slots.

| Policy | 4 x 16 hosts, 192 rows | 8 x 8, 192 | 8 x 8, 64 | 7 + 7 x 8, 192 | 9 to 11 in each of 6, 128 |
|---|---|---|---|---|---|
| **as built** | 67; 86, 90, 94 | 64; 80, 87, 89 | 40; 70, 67, 66 | 64; 75, 87, 89 | 57; 74, 86, 91 |
| always the lane | 61; 86, 89, 90 | 60; 82, 86, 86 | 39; 71, 68, 66 | 61; 76, 84, 84 | 53; 75, 85, 82 |
| always the replica that would end soonest | 68; 65, 92, 94 | 62; 53, 74, 82 | 41; 60, 67, 66 | 62; 56, 76, 83 | 57; 64, 86, 93 |
| as built, but backward passes first | 65; 85, 88, 82 | 62; 78, 84, 79 | 40; 68, 67, 65 | 60; 73, 83, 78 | 56; 70, 81, 80 |
| as built, but the older step's passes first | 67; 87, 87, 84 | 64; 81, 83, 79 | 40; 69, 68, 65 | 64; 75, 82, 79 | 57; 72, 76, 82 |

It took two wrong guesses to get there.

1. **"A leaf may leave its chain whenever another replica is one leaf ahead."** With only the needed slots, 8 x 8 kept 63%, where fixed chains kept 82%. With twice the slots it kept 92%, and they kept 86%.
   Crossing paths make leaves queue, and a queued leaf holds a slot in every stage before. So the router now leaves a chain the less readily, the fewer slots are spare.
2. **"Each replica has one successor."** Between stages of 7 and 6 hosts, two chains then meet in one replica. Ten stages of 6 or 7 hosts kept 58% with the needed slots. Giving up chains only at such
   boundaries got 57 to 61%. Lanes, where a replica shares its leaves between at most two or three neighbours, got 71%. Between equal stages they are the fixed chains.

Only the first stage claims. A later stage's replica is avoided once it has reported a slow step, so a host that turns slow within a step holds up its lane until that step ends.

## Choosing the stages

Lowering every segment would take minutes. So the search spreads the whole graph's kept bytes over its nodes, and finds the cuts by dynamic programming.

The first version only corrected those rough sizes by the exact ones, and tried again. It refused layouts that missed by 70 to 100 MiB, since a small correction gave the same
whole number of recomputed blocks again. Its closed formula for a step also chose layouts that the simulation put at 40%. With the lanes above and what follows, the same hosts get 64%.
Now each stage is fitted exactly once its cuts are known, and the simulation ranks the four likeliest numbers of stages.

These are **projections** by `plan`'s model for `benchmarks/nine_billion.toml`, on hosts of 8 cores at 420 GFLOP/s, 31 GiB and 2.4 Gbit/s, with no saves.
The last simulations of stages were far too kind, and these may be too.

| Hosts | Rows | Stages | Step, s | Share | Stages that recompute | Seconds to choose |
|--:|---|--:|--:|--:|--:|--:|
| 12 | 192 of 2,048 | refused | | | | 11 |
| 16 | 192 of 2,048 | 16 | 640 | 59% | 7 | 9 |
| 32 | 192 of 2,048 | 8 | 245 | 78% | 3 | 5 |
| 61 | 192 of 2,048 | 10 | 128 | 78% | 1 | 8 |
| 63 | 192 of 2,048 | 7 | 124 | 78% | 1 | 7 |
| 64 | 192 of 2,048 | 8 | 129 | 74% | 1 | 11 |
| 256 | 192 of 2,048 | 8 | 42 | 56% | 0 | 15 |
| 62 | 128 of 8,192 | 8 | 458 | 63% | 8 | 10 |
| 64 | 128 of 8,192 | 8 | 408 | 69% | 8 | 17 |

The search isn't optimal. On 64 hosts, `layout.stages = 16` is projected at 119 s, and 63 hosts get a faster layout than 64 do.

## Measured

Four hosts of one rank and one core, a Llama of 12 layers and width 384 in int8, and 32 rows of 512 tokens. Each figure is the mean of steps 4 to 9 of one run, with their range, on a
machine whose other cores were overloaded. The digests were equal down each column.

| Stages | AdamW, s | Muon with the delay, s |
|--:|--:|--:|
| 1 | 2.43 (2.28 to 2.75) | 2.98 (2.68 to 3.55) |
| 2 | 3.08 (2.50 to 3.94) | 3.34 (2.98 to 3.69) |
| 4 | 3.39 (2.82 to 4.05) | 3.08 (2.75 to 3.97) |

At width 768 and 24 rows with the delay, steps took 8.2, 8.4 and 9.2 s, and the largest rank had 1,509, 1,391 and 1,207 MiB. On so few hosts the sharded state is most of that, and stages don't shrink it.
So stages cost time wherever the model fits without them, and they are chosen only for memory.

A Llama of 174M parameters with rows of 2,048 tokens took four steps in three stages at TP 2, with saves and held-out passes. Its hosts' ranks and fork servers peaked at 4,670, 3,373 and 2,919 MiB,
sampled twice a second. `plan` gave 4,925, 3,661 and 3,078 with their agents.

Two runs in three stages, with AdamW and with the delay, went through 114 random kills, joins and pauses and 88 generations, on 3 to 8 unequal hosts. They had held-out passes and spot checks.
Every logged step, redone ones too, had the reference's digest.

## What we found on the way

- **A failed pass of the next step ends this one too.** Without stages, a step's passes are all done before the next step's begin. With them they are interleaved, and a TP group can't go on after a failure.
  So a bad row in step t + 1 may end the job before step t is logged. Stages do no work ahead of a generation's last step, so `--until t` still gets there.
- **Spot checks would have cleared too much.** A sweep counts a kind of kernel that a rank doesn't run as checked. After a resize, a machine's sweeps in its new stage would have cleared its last steps in
  the old one, whose kernels they never drew. Such a machine is now treated as after a change of instruction set.

## What remains

1. **A cluster.** No share is measured at scale, `plan`'s times for stages are unchecked, and its memory is checked [one stage at a time](counting-all-memory.md#full-sized-stages-of-a-9b-model).
2. Survivors now [keep their stages](resizing-stages.md), and the search above has been replaced.
3. **One process still holds the whole model** in `reference`, `inspect`, an import from PyTorch, and a start from a script's arrays. Until then, compare two different cuts.
4. **Stages are never chosen for speed,** though they divide a host's traffic and peers by their number. The 2B model with one row a host may gain.
5. **Spare slots take the memory that a slow save's copy would have,** and no stage recomputes to get spare slots, which the table above says may pay.
6. Hosts' measured speeds don't reach the cuts.
7. The tracker's figure for the slowest host compares hosts across stages. `status` compares them within one.
8. A rank's accumulator has scratch for its largest parameter: 2 GiB a host for a large embedding.
